# A scroll skipped or repeated listings when its sort field was mapped meanwhile

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients.

**How it showed.** A scroll sorted by a field with `unmapped_type: long`. A write between two pages mapped it as a `float`, and the scroll then ended early or began again.

**Cause.** The cursor held a long's value for "missing", which is another place among floats.

**Fix.** A scroll that begins on an unmapped field sorts by a name that is never mapped. No listing that stays unchanged can have a value for the field, so their order is the same.

**Test.** `PagingIT.aScrollShowsEachListingOnceThoughItsSortFieldIsMappedMeanwhile`.

**Cost.** A listing that gains the field during the scroll is sorted as if it had none.
