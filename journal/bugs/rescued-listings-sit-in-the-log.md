# A bad byte just after a rescue cost hundreds of listings

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools, once, with the other holders empty.

**How it showed.** Three bad bytes in the write-ahead log of a store that had just been rescued cost about 340 listings.

**Cause.** Most likely this, which a unit test shows: a rescue writes batches of up to 8 MiB, and a bad byte in the log loses the rest of its batch.

**Fix.** A rescue ends with a flush, so its listings are in table and blob files, where a bad byte costs one listing or one block of keys.

**Test.** `RescueTest.whatWasRescuedDoesNotDependOnTheWriteAheadLog`.

**Cost.** None to speak of.
