# A cursor could silently get other weights

Status: partly fixed
Kind: wrong answer

**Found by** a review of the promises, and shown by a tester of the known bugs.

**How it showed.** An edit between two pages made statistics with the cursor's own version, and the second page skipped 13 of 100 listings.

**Cause.** A version was a 24-bit hash of the counts. The key of the note for several indexes was one too, and a newer note replaced an older one.

**Fix.** A root numbers its versions one by one. A new root leaps 65,000 to 500,000 numbers ahead of the keepers' newest, past any that the old one gave to routers alone.
A note keeps its key, and a router that finds a key taken tries the next. Blocks of numbers from the map were dropped, since scores would then wait for the coordinators.

Each keeper notes its newest number and a digest of those counts in the index's folder. So after all three have restarted, the same counts get the same number, and any others leap ahead of it.
At first numbering then started at random, and every cursor in order of score was a 404, though `2e4dda70` and OpenSearch go on.

A change of an index's analysis or fields first shifted its marks by a hash, so a cursor from before was taken for a kept one up to once in 65,000 times.
From feature level 17, each such change adds 512 to a mark, and a root leaps by multiples of 512. So an older mark names a version at least 512 before its own, and only 256 are kept.
A bit says which of the two kinds a mark is, and a redefinition's numbers start two million past those of the edition before. A sort by `_weights` adds a 64-bit check. [Score cursors](../score-cursors.md) has the reasons.

Without that check, chance is left for a cursor of another index, one from before the upgrade, where a root has no note, and once 24 bits have wrapped: at most once in 65,000 times. A search that weighs no term errs once in 16 million.

**Not chosen.**

- A further sort value for every search. It changes the shape of `sort`.
- The counter with leaps of any length. At 512 marks a step, 128 steps equal a root's shortest leap, so an index with many mappings and one restart would be up to 36 times as likely to err.
- One counter for the cluster's versions. Marks are also shifted by each index's fields, so every new field would need a new version, and a first page would have to wait for the root to give it.
- A note for every mark, as for several indexes. Every search in order of score would then depend on the keepers.

**Test.** `KeepersTest.eachVersionHasTheNextNumber`, `aVersionOutlivesARestartOfAllServersOnlyIfItsCountsDo` and `aNoteKeepsItsKeyWhenAnotherAsksForIt`. `CursorsTest.noMarkStandsForTwoKeptVersionsAsFieldsAreAdded` and `aMarkOfEitherLevelSaysHowToReadItAndLeavesItsScore`. `ScoreCursorsTest`. Open: `CursorsTest.noMarkOfOneIndexStandsForAVersionThatAnotherKeeps`.

**Cost.** A new note takes two rounds to most keepers, where it took one to any.
