# Going back to 2e4dda70 ignored a returning server's checkpoint

Status: fixed
Kind: lost data

**Found by** reading the code.

**How it showed.** It was not run. A server keeps [a checkpoint](../returning-servers-keep-a-checkpoint.md) during an upgrade, and goes back to `2e4dda70`. That release knows nothing of the folder, so the writes in it are never set aside.

**Cause.** Both releases write format 7 of the store, and a node may go back until the feature level has risen.

**Fix.** `2e4dda70` speaks only level 15, so it cannot join nodes of this release. A whole cluster could still have gone back, since a stopped server held its map at 15. A leading coordinator now raises the map to 16 at once, and `2e4dda70` exits on that.
Stamping the store 8 while it has a checkpoint was dropped: `7b49efde`, which does compare checkpoints, would refuse it too.

**Test.** `LevelRaiserTest.butNotBelowTheOldestThatThisReleaseSpeaks`. A real cluster of `2e4dda70` was also upgraded with one server stopped, and put back. Its coordinators exited, and said why.
