# A group started again empty, though a server had its listings

Status: fixed
Kind: lost data

**Found by** a tester of disks.

**How it showed.** One member was down for a reboot, and was replaced. The other two were declared lost. The group restarted from the empty replacement, and the returning server's copy was overwritten.

**Cause.** With no holder left, recovery asked only the members.

**Fix.** It then waits for every server that is not gone, and any of them may win. Health names those that are down.
Asking the leaving owners too was the first idea, but a server that the group has dropped altogether keeps its copy until it hears of that, and the map does not remember it.

**Test.** `LastCopiesTest.withEveryHolderLostAGroupWaitsForAServerThatItHasReplaced`, which failed before the fix.

**Cost.** After all of a group's holders are declared lost, every other dead server must return or be declared lost too. Meanwhile its members send each server a report every 0.7 s.

**A related lead.** An empty second run of a holder's name answers recovery as that holder. It then counts as an empty disk, which never starts a group: another holder's log must, or the group waits.
