# A server that was stopped while it rejoined hid listings from searches for good

Status: fixed
Kind: wrong answer

**Found by** a tester of the core, and [again](second-restart-hides-listings.md) by one of the kernel.

**How it showed.** After two stops close together, searches counted 153,636 of 153,700 listings on a green cluster. Gets found the rest, and no restart mended it.

**Cause.** A shelf emptied a small base into its delta while some groups had yet to be opened. The checkpoint then saved the new bitmaps beside those groups' old lists of ids in the delta.
So it had the listings nowhere, and every later start trusted it over the record store.

**Fix.** The checkpoint is gone. Every start [compares each group with the store](../index-agreement.md), which also mends an index that is wrong already.
Not absorbing during a start would have closed only this hole, the second in that file.

**Test.** `IndexRestartTest.aSecondStopHidesNothingThatLeftASmallBaseBeforeItsGroupWasOpened` found 41,598 of 41,880 without the fix. `aRestartMendsAnIndexThatWasWrong` failed too.
The first two drafts of the former never made a small base: calm writes leave one only as a delta's backup.

**Cost.** A start reads all of the server's listings, at 8.5 µs each.
