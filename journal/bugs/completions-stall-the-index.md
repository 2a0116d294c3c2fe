# One listing's completions stalled its index

Status: fixed
Kind: crash or hang

**Found by** a tester of ranking.

**How it showed.** 600 inputs under shingles and n-grams left searches partial for a minute, and again after a restart.

**Cause.** Lucene determinized each input's whole graph of tokens, though 64 paths are used. No step was counted.

**Fix.** `TokenPaths` determinizes only along those paths, and counts its steps and memory. The spellings and their order are Lucene's.

**Test.** `TokenPathsTest`.

**Cost.** Such a listing gets a 400. An input that was refused for too many spellings is now taken.
