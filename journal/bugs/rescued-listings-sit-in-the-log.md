# A bad byte just after a rescue cost hundreds of listings

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools, once, with the other holders empty. A tester of the fixes then lost all but 253 of 6,000 listings to one byte.

**How it showed.** Three bad bytes in the write-ahead log of a store that had just been rescued cost about 340 listings.

**Cause.** A rescue writes batches of up to 8 MiB, and a bad byte in the log loses the rest of its batch.

**Fix.** A rescue ends with a flush, so its listings are in table and blob files, where a bad byte costs one listing or one block of keys.

**Test.** `RescueTest.whatWasRescuedDoesNotDependOnTheWriteAheadLog`.

**Cost.** None to speak of. A copy from another member is still written in batches of 512 KiB, which one bad byte can cost if no other disk is left.
