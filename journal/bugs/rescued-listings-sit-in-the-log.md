# A bad byte just after a rescue cost hundreds of listings

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools, once, with the other holders empty. A tester of the fixes then lost all but 253 of 6,000 listings to one byte.

**How it showed.** Three bad bytes in the write-ahead log of a store that had just been rescued cost about 340 listings.

**Cause.** A rescue writes batches of up to 8 MiB, and a bad byte in the log loses the rest of its batch.

**Fix.** A rescue ends with a flush, so its listings are in table and blob files, where a bad byte costs one listing or one block of keys.
A copy from another member, and a pooled or promoted page, have batches of 512 KiB. They are flushed in the background, within about a second.

**Test.** `RescueTest.whatWasRescuedDoesNotDependOnTheWriteAheadLog` and `norDoesACopy`.

**Cost.** One more flush a second at most while copies end, and one more thread. Until it, one bad byte can still cost a batch if no other disk is left.
