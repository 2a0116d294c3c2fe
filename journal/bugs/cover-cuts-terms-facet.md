# A terms facet was no longer exact while a server was away

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** No server held over 89 employers. With one of four killed, only 8 of the top 20 were right. The error bound admitted it.

**Cause.** A server answers once for its own shares and those that it covers, and cut their values together at one server's limit.

**Fix.** The limit is multiplied by the number of owners in the answer (`Plan.forOwners`). If that takes the answer past a limit, it is cut as before, with its error bound.
At first only the limit on buckets counted. A tester of the fix found a facet of over 8 MiB that was a 400 while a server was away.

**Test.** `CoveredFacetsTest`.

**Cost.** A covering answer carries more values. Every frame counts its owners.
