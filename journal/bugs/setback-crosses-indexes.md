# A failed write held back the same id in another index

Status: fixed
Kind: other promise

**Found by** a review of the code for bulks.

**How it showed.** After a 429 or 503 for an id, a bulk's later write to that id in another index was refused too.

**Cause.** `Setbacks` went by the id alone.

**Fix.** It also notes the name that the write gave, and holds back only those whose names now mean the same index.

**Test.** `WriterTest.aFailedWriteHoldsBackItsIdInItsOwnIndexOnly`.

**Cost.** None.
