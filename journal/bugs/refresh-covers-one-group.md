# A write's `refresh` covered only its own group

Status: fixed
Kind: wrong answer

**Found by** a comparison with OpenSearch's recorded answers.

**How it showed.** After several writes, of which the last had `refresh=true`, a search could lack the earlier ones for up to 2 s. An OpenSearch index of one shard shows them all.

**Cause.** Only the members of the written groups were asked.

**Fix.** Every group's members are asked, for `wait_for` too.

**Test.** `WritesTest.aRefreshWaitsForAnEarlierWriteToAnotherGroup`. `boards/expansions.txt` has lost the extra refresh that hid the bug.

**Cost.** Such a write sends a message to every server, and waits for the slowest. One that is frozen [delays it by about 2 s](refresh-waits-for-a-dead-group.md).
