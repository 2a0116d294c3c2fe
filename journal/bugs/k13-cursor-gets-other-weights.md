# A cursor could silently get other weights

Status: partly fixed
Kind: wrong answer

**Found by** a review of the promises, and shown by a tester of the known bugs.

**How it showed.** An edit between two pages made statistics with the cursor's own version, and the second page skipped 13 of 100 listings.

**Cause.** A version was a 24-bit hash of the counts. The key of the note for several indexes was one too, and a newer note replaced an older one.

**Fix.** The root numbers the versions of all indexes from one table, in which no two marks meet. Every server notes the highest row that has been used, and a new root goes on past it. [Score cursors](../score-cursors.md) has the design and its rivals.
A note keeps its key, and a router that finds a key taken tries the next. A mark of a search of several indexes stands for one set of them, and is never read as one index's.

Each keeper notes its newest number and those counts in the index's folder. So after all three have restarted, the same counts get the same number.
At first numbering then started at random, and every cursor in order of score was a 404, though `2e4dda70` and OpenSearch go on.

**Limit.** 24 bits go round. A cursor from before that, from release 0.3.0 or from another cluster fits a kept version up to once in 65,000 times, unless its sort has `_weights`. A search that weighs no term errs once in 16 million.

**Test.** `VersionNumbersTest`. `KeepersTest.eachVersionHasTheNextNumber`, `aRootThatWasNoKeeperNumbersPastTheLastOneThoughItHasRestarted`, `aVersionOutlivesARestartOfAllServersOnlyIfItsCountsDo` and `aNoteKeepsItsKeyWhenAnotherAsksForIt`. `CursorsTest.noMarkStandsForTwoKeptVersionsAsFieldsAreAdded`, `theMarkOfASearchOfSeveralIndexesNamesNoVersionOfOne` and `norDoTwoSetsOfIndexesShareAMark`. `ScoreCursorsTest`. `VersionNumbersTest.noNumberIsGivenTwiceHoweverManyFollow` is expected to fail.

**Cost.** A new note takes two rounds to most keepers, and a new mark of several indexes takes two notes. Each server syncs a file of 8 bytes when the highest row rises. Numbers go round after about 250,000 versions, where one index had 16 million.
