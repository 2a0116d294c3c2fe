# With two copies, one silent server can make searches partial for seconds

Status: fixed
Kind: other

**Found by** a tester. 0.3.0 has it too.

**How it showed.** A group had two members in sync, by `--group-size 2` or because one was away. Its follower froze or lost power during an edit. In one try of three under a feed, searches then waited 1.5 to 5 s, and named both servers as missing. No answer was wrong. With three copies, 8 of 8 tries were complete.

**Cause.** The leader has committed the edit, and has not heard that the follower knows so. If the follower did hear, and is only cut off, it may have shown the edit. If it did not, it goes on showing the old version. So the leader can show neither until the follower's lease is over, which takes 4 s, or up to 10 s in a cluster that has just been slow. It gave up sooner in two ways:

- It held a search for 4 s at most, a limit that is meant for a stuck index.
- Once its peer was evicted, it took itself for cut off until that lease ended, and refused at once an edit that was not due yet.

We first blamed the router, which does wait for a server that answers its pings.

**Fix.** The time in which one of a pair outwaits the other's lease no longer counts against the 4 s, and the last of a pair holds a search in place of refusing it. What a member may show, and when, is unchanged.

**Other options.** Each of these rules moves the doubt and does not end it, since the last message between two can always be lost.

| Rule | Who is then in doubt |
|---|---|
| The leader shows what it has committed | A follower that has synced an edit, when the leader falls silent |
| The leader syncs first, and the follower shows what it has synced | The leader, of an edit that it has sent |
| Neither shows an edit that has no step | The leader, of a step that has no echo |

A third member settles it, which is why three copies are spared. A coordinator or a third server could witness the committed position without holding a copy. That would end the wait too, but is a new protocol.

**Test.** `TwoCopiesTest.searchesAreCompleteWhileAServerIsFrozen`. On real processes, with three servers on four busy cores, every search was complete through 16 freezes under edits, where the sixth had given a partial one. Five searches waited 8.2 to 9.2 s, one 3.1 s, and the rest under 1 s.

**Cost.** Searches of the edited index [wait for the lease](last-of-a-pair-holds-a-search.md), where some were partial sooner. Those that a router has no room for meanwhile get a 429, and one with a shorter `timeout` times out.
