# Reading absent ids ended a router during an upgrade

Status: fixed
Kind: crash

**Found by** a tester of the fixes to `load`.

**How it showed.** In a cluster that still had nodes of `2e4dda70`, an `_mget` of absent ids ended an upgraded router. No release had this.

**Cause.** An empty record is written as one byte. `ReadResult.Absent` gained its first component, and so lost that byte at the old level too. The table of layouts does not show it.

**Fix.** A record has the byte at every level at which it has no component. Letting a new `@Nullable` component be written as null was tried too, and undone: it changed two frozen layouts.

**Test.** `FeatureLevelTest.aRecordThatWasEmptyKeepsItsByteUntilTheLevelRises`.

**Cost.** None.
