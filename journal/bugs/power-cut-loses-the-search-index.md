# A power cut soon after a fold lost the whole search index

Status: fixed
Kind: crash or hang

**Found by** a tester of restarts, and on 48 machines, where no search was answered for two minutes after a power cut.

**How it showed.** Bases of 156 MiB had long been on disk. Edits had them folded, and the power failed 5 s later. No file was left whole on any of three servers, so every listing was indexed again.

**Cause.** A fold never synced its file, and its sources' files were deleted at once. Each sync of the record store commits the file system's journal, so the deletions reached the disk while the new file was still empty.
Two other files had the fault. A small base that had gone back into the delta was deleted, and the term counts were overwritten in place.

**Fix.** A fold syncs its file and its folder on its own thread, after it has given up its turn and before it is done. The small base's file stays until its delta is folded. The term counts are replaced by a synced draft.

Syncing in the background, and keeping the sources until then, would spare a load the wait. But a start would then more often find both on disk, and need memory for both.

**Test.** `ShelfTest.aBaseThatHasReplacedItsSourcesIsSyncedWithItsFolder` and `aSmallBaseThatHasGoneBackIntoTheDeltaKeepsItsFileUntilThatIsFolded`.

**Cost.** Every base now reaches the disk, also the small ones of a load, which were often deleted first. That is about 2.2 KB for each copy of a listing, at each of its folds.
