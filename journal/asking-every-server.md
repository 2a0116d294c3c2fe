# Control work that grew with routers, probes and indexes

## The problem

A review of the code for 2,000 servers found four costs that grow with something other than the work asked for. The counts below are from
the deterministic simulator, in the tests that are named. Those marked *est.* are arithmetic on the old code.

| Cost | Before | After | Held by |
|---|---|---|---|
| Map versions in 5 s of moves on 150 servers, while a router confirms its map 100 times a second | 250 | 18 at most, and 17 with no confirmations | `MapReadTest` |
| Replies a second by a leaf of 2,000 servers, while 50 routers are each probed for health every 2 s | 75, est. | 2, and the same at ten probes a second each | `RollCallsTest` |
| Servers absent from health when a head under the root is frozen | 125, est., and so red | 1, and yellow | `RollCallsTest` |
| Reading every group to find the keepers of statistics | At each use | When servers or members change | `KeepersTest` |
| Replies a minute about sizes by an idle leaf, with 16 indexes | 960, est. | 1 | `QuietStatisticsTest` |
| The same under writes | 960, est. | 60 | `QuietStatisticsTest` |
| Requests a minute for statistics by an idle router, with 16 indexes | 1,300 to 1,900, est. | 15 | `QuietStatisticsTest` |

## Confirming a map

A confirmation was an empty command. It went into the log as urgent, and took along the moves that were waiting for their beat.

| Option | Verdict |
|---|---|
| Log it, but not as urgent | A 404 would take up to 500 ms, and still cost a synced write on every coordinator. |
| Answer under the leader's lease | No messages, but the map's safety would come to rest on the coordinators' clocks. |
| A linearizable read, at most every 20 ms | Chosen. Each router has one request out, so the gap also bounds the leader's calls. |

The write had a second effect that a bare read lacks: it came after every change that the leader had accepted. A change whose client has hung up could otherwise
take effect after a later request was told that there is nothing to change. So the read first waits for those.

A wrong guess: we took it that MicroRaft adds a query to the round of heartbeats that is under way, and put a queue in front of it. The test of a deposed leader
passed without the queue. The bytecode of 0.9 showed a separate batch for waiting queries, so the queue went and the test stayed.

## Health

Each check put three questions to every server: who is there, whose index is not ready, and whose disk is full. They are now one.

| Option | Verdict |
|---|---|
| Keep a result for a second or two | Whoever stops a server, sees green and stops the next would be misled. |
| Go by the coordinators' probes | At 2,000 servers they can take 30 s to notice. |
| Share rounds within each router | That was already so, and 50 routers still make 50 rounds. |
| The root takes one round for all routers, at most twice a second | Chosen. A check waits for a round that begins after it, so it costs up to 1.5 s of latency and no freshness. |
| Servers in between that gather routers' requests | At 25 requests a second over 16 of them, they would have almost nothing to merge. |

The root still answers each router, at most twice a second for each kind of request. Up to 256 servers a router asks each directly, because its searches use those links and health should show a broken one.
Servers' figures and the count of uneven words are shared through the root at every size.

On 288 servers, 20 of 46 reds had every group whole: a late head hid its subtree, and two absent members of one group mean red. Hedging inside the tree was rejected, since a parent
cannot tell a frozen head from one that waits for a frozen leaf, and every level would ask again. Calling hidden servers yellow would hide a real red. So whoever is missing
is asked again directly, sixteen to each server that did answer. On three real servers made to use the tree, a check took 2.5 s with one frozen, and 4.6 s if that was the root. The old limit was 2 s.

## Statistics

| Option | Verdict |
|---|---|
| Poll less often while nothing changes | The first change after a quiet spell would wait for the longest period. |
| Every server tells the root of each change | 2,000 messages a second at the root under writes. |
| Poll while the answers change; otherwise a changed server tells the root | Chosen. Servers take turns, 64 a second, and the poll that the first of them starts silences the rest. |

One poll a minute remains, for a server that cannot reach the root and for counts that are due by age.
