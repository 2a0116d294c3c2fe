# A reload doubled a listing once its namesakes were deleted

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** Of `7`, `7~2` and `7~3`, the first two were deleted. The next feed's unchanged third row was stored again as `7`.

**Cause.** The search for a row's listing stopped at the second vacant id.

**Fix.** It stops only at an id that was never written, since the index remembers deletes. Two rows of one id in a row that an earlier load reported as refused still end it.

**Test.** `FeedsIT.aRowFindsItsListingPastAnyNumberOfDeletedNamesakes`.

**Cost.** A read for each deleted namesake.
