# The steps for a damaged group emptied the sound groups of the same server

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** Two of three machines died for good, and the third had one bad byte. When the damaged group had been pooled, the operator stopped the third, declared it lost and started it again, as the manual says.
The sound groups that had not yet been copied to the new machines went on empty.

**Cause.** A declaration is for a whole server, but [the wait for a damaged holder](last-holder-still-thrown-away.md) was kept for each group alone. A sound group knew no reason to expect the disk back.

**Fix.** `Unpooled` is one for the server. A holder that has reported damage in any group is waited for in all its groups whose copies were not pooled. A server that is no member of such a group withholds its report too.
Waiting for every last holder was rejected, since the loss of a whole group would then need a restart of every server.

A tester of that fix ran the steps in a loop, with no wait for a join. That restarted every server that had heard of the damage, and the sound groups went on empty again.
A server that starts with a flawed copy of a group that is down expects that group's holders back, for any other group that ran on one of them alone. Storing the reports was rejected, since a restart could then not end the wait.

**Test.** `MendingTest.soIsADamagedHolderThatHasTheLastCopyOfASoundGroup`.

**Cost.** If such a holder never returns, the operator must restart the servers that log the wait.
