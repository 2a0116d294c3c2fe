# A router reminded servers of the other side of a fork

Status: fixed
Kind: other promise

**Found by** reading. It was not seen on a cluster.

**How it could show.** A router changes to the other side of a fork, and reminds a server that ran on both of a commit from the side that it has left. The server takes that for a write which it has lost, and stops its group.

**Cause.** `SeenCommits` forgot its commits at a fork, and `Reminders` kept its own.

**Fix.** They forget together.

**Test.** `SeenCommitsTest.aCommitOutlastsAMapThatWasPutBackButNotTheOtherSideOfAFork`.

**Cost.** None.
