# A full server kept its handed-over copies through every new epoch

Status: fixed
Kind: other

**Found by** `FullServersTest`, once another change had shifted its timing.

**How it showed.** Three full servers were joined by a fourth. Four minutes later, one of them was a member of every group, full again and out of sync, so nearly all groups had two copies.

**Cause.** A server deletes a copy 30 s after it has handed it over, and each new epoch began that wait again. The first server to free its disk set off evictions, returns and changes of leader.
So another stayed full past its grace, and was dropped from its groups. Their seats then filled the only two servers that had room, and so on in turn.

**Fix.** A full server does not begin the wait again for a new epoch. It still deletes only when every member has confirmed, in the current epoch, a log at least as long.

**Test.** `FullServersTest.addedServersRelieveAFullCluster` fails without it. With one added server, 2 of 20 seeds failed before, and none after.

**Cost.** None. The coordinator can still give a server that has just made room more groups than fit on its disk, since it does not know their sizes.
