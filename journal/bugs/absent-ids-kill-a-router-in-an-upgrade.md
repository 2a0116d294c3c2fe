# Reading absent ids ended a router during an upgrade

Status: fixed
Kind: crash

**Found by** a tester of the fixes to `load`.

**How it showed.** In a cluster that still had nodes of `2e4dda70`, an `_mget` of absent ids ended an upgraded router. No release had this.

**Cause.** An empty record is written as one byte. `ReadResult.Absent` gained its first component, and so lost that byte at the old level too. The table of layouts does not show it.

**Fix.** A record has the byte at every level at which it has no component.

A null that was read at the old level would also have ended a node that sent it on at the new one. A `@Nullable` component of level 16 or later can now be written as null. Older ones keep their frozen layouts.

**Test.** `FeatureLevelTest.aRecordThatWasEmptyKeepsItsByteUntilTheLevelRises`. `AddedComponentsTest` passes every extended record on from the oldest level to the newest.

**Cost.** A byte for each such component.
