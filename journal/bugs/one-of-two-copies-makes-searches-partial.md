# With two copies, one silent server can make searches partial for seconds

Status: open
Kind: other

**Found by** a tester. 0.3.0 has it too.

**How it shows.** A group has two members in sync, by `--group-size 2` or because one is away. Its follower freezes or loses power during an edit. In one try of three under a feed, searches then wait 1.5 to 5 s, and name both servers as missing. No answer is wrong. With three copies, 8 of 8 tries were complete.

**Cause.** The leader has committed the edit, and has not heard that the follower knows so. If the follower did hear, and is only cut off, it may have shown the edit. If it did not, it goes on showing the old version. So the leader can show neither until the follower's lease is over, and the router gives up before that.

**What we tried, on paper.** Each way moves the doubt and does not end it, since the last message between two can always be lost.

| Rule | Who is then in doubt |
|---|---|
| The leader shows what it has committed | A follower that has synced an edit, when the leader falls silent |
| The leader syncs first, and the follower shows what it has synced | The leader, of an edit that it has sent |
| Neither shows an edit that has no step | The leader, of a step that has no echo |

A third member settles it, which is why three copies are spared.

**To try.** Let the router wait out the lease for such a share. The answer would be complete, and as late. Or, as an independent reader saw, let a coordinator or a third server witness the committed position without holding a copy.

**Test.** `TimedCoversTest.soDoesItsLeaderWheneverTheFollowerFallsSilent` is expected to fail.
