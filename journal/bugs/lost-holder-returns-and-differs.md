# A sound copy rejoined a group that had given up listings, and differed from it

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to storage, as a lead.

**How it showed.** A group went on from a damaged copy. A holder that had been declared lost then came back on its sound disk, and was in sync with more listings than the others until the scrub replaced it.
No request in that run showed the difference.

**Cause.** The copy that gave up kept its log's end, which the sound copy's log also had, so that one needed only the later entries.

**Fix.** Giving up starts the log 2^40 positions later, so every other copy is replaced whole. One position would not do: another copy can have that entry too.

**Test.** `MendingTest.aSoundCopyThatReturnsAfterTheGroupGaveUpAListingIsReplaced`.

**Cost.** The returning disk takes a whole copy, and what only it had stays given up, as the declaration said.
