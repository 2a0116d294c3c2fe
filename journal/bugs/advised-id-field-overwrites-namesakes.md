# The advice for a table with two columns of ids overwrote rows

Status: fixed
Kind: lost data

**Found by** a tester of [the fix that stops at such tables](load-misreads-four-small-files.md).

**How it showed.** `2e4dda70` had loaded rows that share an id as `7` and `7~2`. The changelog said to pass `--id-field id`, which lets the last row win, so 20 of 40 rows were gone.

**Cause.** The fix left no option that gave the former ids.

**Fix.** `--same-feed` gives them, and the message and the changelog name it.

**Test.** `FeedsIT.aLaterCopyOfATableWithTwoColumnsOfIdsKeepsThePickedOnes` failed without it.

**Cost.** None. No release had the bug.
