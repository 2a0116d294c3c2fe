# One bad byte in each store of 47c6f86 cost every listing at the upgrade

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** Each of three stores of format 1 had a bad byte in a table of the log. After the upgrade and the documented recovery, 0 of 6,000 listings were left, and health was green.

**Cause.** The damage was met before the migration ended, and the [rescue](three-bad-bytes.md) left a store with such a stamp unread.

**Fix.** The rescue reads those stores too. Their listings have today's layout, and it rewrites their states and entries as the migration does.
A store that was half rewritten has both layouts. The old one is tried first, and cannot fit a rewritten row, whose list of one counter reads as a negative index.

**Test.** `MigrationTest.aDamagedStoreOfFormatOneIsRescuedWhereverItsMigrationWasCutShort`. The tester's script finds 6,000 of 6,000.

**Cost.** The rescue of such a store reads its files once more.
