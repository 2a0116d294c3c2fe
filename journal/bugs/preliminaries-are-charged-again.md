# Preliminary searches added up to a false 413

Status: fixed
Kind: other promise

**Found by** a tester of ranking.

**How it showed.** A search for one listing and 30 completions got a 413 on an idle router. So did an `_msearch` of 1,000 `knn` counts, two at a time.

**Cause.** A request is parsed again after each step, and each parse charged for the whole page. Nothing gave back the charge for a step's hits, answer or reads.

**Fix.** A `Reservation` charges once for each index. Each step, and each search of an `_msearch`, pays from its own part of the request's claim, which is released as a whole.

**Test.** `OneViewIT.aPageIsChargedOnceHoweverManyStepsItTakes` and `aMultiSearchGivesBackWhatEachSearchsStepsHeld`.

**Cost.** None.
