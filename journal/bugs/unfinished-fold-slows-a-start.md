# A stop during a fold made the next start take minutes

Status: fixed
Kind: other promise

**Found by** timing a whole restart after a load.

**How it showed.** Three servers that each held 400,000 listings were green after 181 s, where other starts took 77 s or less. Each had logged four unfinished files.

**Cause.** A start compares its groups without rests only if it has the files of the last run. One deleted file counted as the loss of those, so each group's third copy was compared at the pace of a repair, on busy cores. But a stop in a fold always leaves such a file, beside the whole sources.

**Fix.** The index counts as reopened unless the files that it deleted are larger than those that it opened.

**Test.** `IndexRestartTest.aFoldThatAStopLeftUnfinishedDoesNotMakeTheStartRestAsARebuildDoes`.

**Cost.** A start that has lost up to half of its files indexes those listings without rests.
