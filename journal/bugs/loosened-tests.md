# Tests had been loosened, or ran too few seeds

Status: fixed
Kind: test

A review of the history found them.

**`FanOutTest`** passed over its first 40 searches. Restored, it failed: 160 of 200 searches were quick, and it wants more. A server was rested only once an average over 16 frames, which starts at 0, called it mostly slow.
Eight slow answers in a row now do so too. Correcting the average's start was tried first, and made `StutteringTest` fail with too many covers.

**`ServerIndexTest`** moved a running index's folder away at one stroke, in place of deleting it. With the deletion restored, 5 of 60 runs failed, all in the test's own removal: the server had written a checkpoint into the folder meanwhile.
The new test removes file by file and leaves such a folder, as `rm -r` does. It passed 120 of 120 runs, so the system needed no change. The test of the single stroke stays.

**`OutageTest`** ran its sudden load on 40 seeds, though 2 of 100 had evicted a healthy server. It now runs 100, and still allows one. Of 160 seeds, one evicted. In it, seven of one server's eight neighbours in one zone stayed silent
for 1.9 to 4.8 s, while those in the other zone answered within 0.3 s. That cannot be told from the loss of a zone, after which writes must resume in 3 s, so the eviction is right.

**`WordCountsTest`** was loosened later, when counts left the heap: it asked for the unsteered words from a count of 24, where it had asked from 1. Only words of 24 or more were indexed for that question, and a lower count was taken for 24 without a word.
No caller asks for less. The counts now go through every word if one does, and the test has its first assertion back, beside the one from 24.

**`RescueTest`** had asked for a write behind a bad log record to be a listing, and was changed to accept a spare. Such a row cannot be a listing at once, since nothing shows that it is the newest.
The test now goes on as a member does when no sound copy is left, and requires the listings, in their newest versions. So does the test of a store that cannot be opened. The system needed no change.

**`EditedScanTest`** lost its scan from the very start of the log. That scan is refused on purpose: a copy or a repair starts the log afresh and may have changed any listing, and nothing stored tells that from a trimmed log.
A refusal costs only a full check of the index. The test now asserts the refusal, and has the old assertion back for a log that is one entry longer.
