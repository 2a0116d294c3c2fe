# A task could never write to an index with n-grams

Status: fixed
Kind: other

**Found by** a tester of clients, and by a tester of the core.

**How it showed.** On an idle cluster, a reindex with `wait_for_completion=false` into an index with autocomplete failed with 429s, and copied nothing.

**Cause.** The fix for [unbounded analysis](unbounded-analysis.md) charged a listing's extra words to the request's memory. A task kept the claim of its request, which ends with the reply.
A claim that was refused once stayed refused too, so a waited copy's retries were in vain.

**Fix.** Each try at a batch has its own claim.

**Test.** `LongOperationsIT.aTaskWritesListingsThatHaveManyWordsForTheirSize`.

**Cost.** None.
