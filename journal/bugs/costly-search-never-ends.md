# A search of a few large listings ran past its limit of CPU time

Status: fixed
Kind: crash or hang

**Found by** a tester of limits and access.

**How it showed.** A sloppy phrase with repeated words, over 30 listings of 400 KB, had taken 89 s of CPU time on each server and was still running. Costly searches of other indexes failed meanwhile.

**Cause.** A search looks at its clock after every 20,000 steps. A listing was one step, however many positions or values it had.

**Fix.** Each position that Lucene reads is a step. So is each value that a `histogram`, `stats`, numeric `terms` or `cardinality` reads, since those had the same mistake.
A second search for it found exact phrases, sloppy ones of rare words, boxes, circles, decay functions, sorts by distance or keyword, `range` and keyword `terms`. They count their values too, and a phrase counts its text's length.

**Test.** `CostlySearchTest`, which allows no time at all. All thirteen of its searches ran to their end without the fix. None of them is a circle.

**Cost.** An addition and a comparison for each such position or value. It was not measured.
