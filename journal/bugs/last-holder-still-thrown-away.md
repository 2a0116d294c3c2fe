# A damaged last copy was thrown away if nobody had pooled it

Status: fixed
Kind: lost data

**Found by** a tester of the fixes to storage. A developer had noted that nothing enforced the wait for "has taken all".

**How it showed.** Two of three machines died and were declared lost before their replacements started. The third had one bad byte, and logged "has taken all". After the manual's steps its group went on empty.

**Cause.** [The earlier fix](last-holder-is-not-waited-for.md) relies on the other members pooling the copy. The group had shrunk to its last holder, and a group that was down did not grow, so there were none.
The line was logged though there was no other copy, and nothing stopped a declaration that came before the pooling.

**Fix.** A group that is down grows like any other, and the line needs another copy. A member that has heard of a holder's flawed copy, and has not pooled it when the last holder is declared lost,
holds the group down until a server of that name has joined again (`Unpooled`). If the disk is really gone, restarting that member ends the wait, and its log says so.
A flawed holder reports as soon as nobody serves its group, so it is heard even while a dead holder is awaited.
Refusing the declaration was rejected, since the coordinators do not hear the members' reports.

**What it cannot do.** If no running member has heard from the holder, a declaration means what it says: the disk is gone.

**Test.** `GroupPlannerTest.aGroupThatIsDownGetsNewMembersToPoolWhatItsLastHolderCanRead` and `MendingTest.aHolderThatIsDeclaredLostBeforeItsCopyIsTakenIsWaitedFor`.

**Cost.** If a damaged holder dies for good before it is pooled, the operator must also restart the servers that log the wait.
