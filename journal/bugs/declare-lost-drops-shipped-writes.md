# After `declare-lost`, `latest` lacked the lost groups' listings

Status: fixed
Kind: lost data

**Found by** a tester of backups. Some groups, or all, lost every disk, and their servers were declared lost. After one more write, a restore of `latest` answered 200 without those groups' listings, though the snapshot and the log had them.

**Cause.** The log gave up its [branch](../log-timelines.md) whenever a group's mark fell. A recovered group can be read before it has applied anything in its new epoch, so its mark falls for a while. The new branch then began at the emptied groups.

**Fix.** A falling mark ends the branch only if the newest map has the group in no later epoch than the shipped mark. Otherwise the group's next write follows that mark.

**Test.** `LogAfterNewServersTest.shippedWritesOfGroupsThatWereDeclaredLostAreKept`. [A related case](stale-survivor-passes-for-an-old-disk.md) is open.

**Cost.** A round asks the coordinators for the map when a mark falls.
