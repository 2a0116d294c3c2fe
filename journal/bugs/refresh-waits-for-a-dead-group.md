# While one group is down, every write with a refresh takes 10 s

Status: open
Kind: hang

**Found by** a tester of the fix to refreshes.

**How it showed.** Such a write to a healthy group got its 200 after 10 s, and after 0.1 s on `2e4dda70`.

**Cause.** As read in the code: a write's refresh now covers every group, and `RefreshSender` waits until its deadline for a dead group's members.

**Fix.** None has been tried.

**Test.** None yet.

**Cost.** None.
