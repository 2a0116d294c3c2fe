# A long Spring Data stream ended in a 413

Status: fixed
Kind: other promise

**Found by** a tester of clients.

**How it showed.** After its last listing, a stream of 200 pages with a long query threw on `DELETE /_search/scroll`.

**Cause.** Spring clears every id that it has seen in one request. Each page has its own, of up to 15 KiB, and the body was limited to 2 MiB.

**Fix.** There is nothing to free, so a longer body is dropped as it arrives and the request succeeds. A higher limit would only have moved the failure.

**Test.** `CursorsIT.anyNumberOfScrollIdsCanBeCleared`.

**Cost.** A malformed body of over 2 MiB gets a 200 there.
