# Deletes and moves of large listings ran servers out of heap

Status: fixed
Kind: crash or hang

**Found by** a tester of the core.

**How it showed.** A server that had missed the deletion of 12,000 listings of 100 KB died as it caught up. When one of three servers with 3,600 listings of 1 MB was declared lost, both survivors died.

**Cause.** Work was bounded by its bytes in the log, where a delete or a move is tiny. Applying one reads the whole listing, and hands it to the search index and the word counts. A batch of moves was bounded only by
its number of listings, and nothing bounded the changes that waited to be counted.

**Fix.** A run of entries is cut short once it has read 1 MiB of replaced listings, or all groups together have read 16 MiB that they have yet to report. A batch of moves has up to 1 MiB of listings, or a single one.
Changes that wait to be counted have a twelfth of the heap. Past that, their group is counted again from the search index, so the counts stay exact.
Each index could also have 48 MiB of changes waiting, with no bound on the sum. They share three times that.

**Tests.** `CatchingUpTest` runs out of heap without the fix. `PlannerTest.aBatchHasFewLargeListingsAndAlwaysOne` and `SlowAnalysisTest.changesThatComeFasterThanTheyAreCountedAreNotKeptAndTheCountsEndExact` cover two more bounds, and `BacklogTest` the last.

**Cost.** A group moves at most about 2 MiB a second in a drain, a fill or a repair. That slows listings of over 3.5 kB.
