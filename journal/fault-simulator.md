# The fault simulator

The protocols had been checked by reasoning only. docs/simulation.md says what the simulator does. This
page is about whether it can be believed, and what it found.

## One writer per id, not a linearizability search

A general checker searches for an order of concurrent writes after the run, and reports a failure far
from its cause. Here each id has one write in flight, through any router, and each source holds its
write's number. The order is then known, every reply is checked as it arrives, and a failure stops the
run at the event that shows it. Unknown outcomes still overlap later writes and reads, which is where
the bugs of retries lie. The price is that racing writers of one id are left to other tests.

Searches do not go through the fan-out. Each share is taken from any server whose guard says yes, even
one that is paused or cut off. That is more than a router would ever do, so it tests the guard alone.

## Planted bugs

The first 6,400 seeds broke no promise, which could as well have meant a blind checker. So single checks
were removed from the product, one at a time, and 400 seeds were run on each.

| Removed | Seeds that failed |
|---|---|
| Receipts, which keep a retry from applying twice | 256 |
| Waiting for followers' syncs before a commit | 92 |
| The guard's check that the index is at most 2 s behind | 70 |
| The guard's check that a map version is not too old | 0, then 42 |
| The lease | 27 |
| Waiting for every member's index before publishing a move | 19 |
| Waiting for every holder after a full restart | 8 |
| The compare-and-set on a group's epoch | 4 |
| Waiting for every coordinator's report | 2 |
| The vote floor | 1 |
| Waiting out a removed member's lease | 1 |
| The expiry of a delayed write | 0 |

The old map's check was hidden, because searches only named versions that servers still kept. They now
name older ones too. The removed member's lease needs a client on the wrong side of a partition, so that
became a fault of its own; the row is from before. The last four rows show that 400 seeds
are thin cover for the rare faults, and that their directed tests are needed.

The lease bugs hid because a stale member was noticed only if a client happened to read from it. So at
each acknowledgement every server that would answer must now hold the write. The expiry hid because no
fault outlasted a router's 20 s of retries. Two faults were added: a router's writes held for 23 to 35 s,
and a group's majority cut off from the coordinators. At a70af4d:

| Removed | Seeds of 400 that failed |
|---|---|
| Waiting out a removed member's lease | 58 |
| The expiry of a delayed write | 46 |
| Waiting out the extended lease, which `verify` had missed too | 4 |
| Waiting out the longer lease of a set of two | 4 |
| The vote floor of a coordinator that resumes under a leader | 0; `RejoinTest` has a case for it |

## What it found

Two were wrong answers. The others were failures to recover. None lost an acknowledged write.

| Fault | Seeds |
|---|---|
| A group of one could not grow ([map-spread.md](map-spread.md)) | 17 in 1,000 |
| A former joiner had the longest log after a full restart but could never lead, and the holders deferred to it for ever | 2 traced, of 6 stuck in 6,000 |
| A new group whose leader lost its disk before the first entry was synced passed for one that had lost its data | 1 traced, of the same 6 |
| No coordinator could be elected after a staggered restart ([coordinator-rejoin.md](coordinator-rejoin.md)) | 1 in 2,000 |
| A leading coordinator left with only a learner never stepped down | 5 in 40,000 |
| A stale answer. A server declared lost was taken to have stopped, but ran on behind a partition and renewed an evicted peer's lease | 2 in 40,000 |
| A stale answer. Two members evicted a third and restarted while they waited out its lease. Their new runs knew of no lease, recovered the group and took writes | 1 in 12,000 |

The first stale answer came with a later change that extended leases. It needs an operator's mistake and a
partition at once, and the 400 seeds of the test suite never met it. After a change to leases or
recovery, run tens of thousands.

The second had been there all along, and 100,000 seeds had passed over it. It showed once a set of two had
a longer lease. A directed test then failed on the old code too. The map now keeps the epoch of the holders'
set, and a recovery that finds no sign of that set having committed waits out the longest lease. That fix
missed a holder that is declared lost while it runs behind a partition, since recovery does not ask it. Seed
17549 of the next long run found that, and such a recovery now waits too.

Three failures were the simulator's own. It asked for recovery after drains and losses had left one
machine. It did not restart a server whose orderly stop had been held up by a pause. And it waited for a
drained server to be ready when the map's entry, rightly gone, named an earlier run of it.

The first run of 100,000 seeds had eight failures, and the code changed under it. The last had none, and yet
reading the code found two more ways to a stale answer while it ran. A report of progress from the index, in
the moment of proposing a recovery, cleared the wait for a lost holder's lease. And a scan, which the random
runs do not make, could show a write that only the leader knew to be committed. Each now has a directed test
that fails without its fix (e0b0730).

## Slow answers after a last failure

Each seed now ends by failing one server of the recovered cluster, with a time limit on every search and read. Three long
runs each had one seed miss that limit, and no wrong answer. A fix changes the course of many seeds, so each has a directed test too.

| Commit | Seed | Cause | Fix |
|---|---|---|---|
| `15e4df3` | 36705 | One lost frame kept a healthy server set aside for 30 s, and its shares went to the frozen one. | An answer to a later frame clears older debts. |
| `eb399fb` | 63642 | A detour counted places from the start of the list, and landed on the same cut-off forwarder. | It starts after the forwarder that was used. |
| `2c8bbbe` | 37710 | One cut-off relay had both ranges. One came back after 950 ms, and as the median it excused the other for 9.5 s. | Of few ranges, any is hedged at 1 s. |

At `586a3bb` two more of 100,000 failed, and are open. Seed 88785 is another slow search, [traced later](lateness.md#seed-88785). In seed 83049, an order to declare a
server lost was answered at once and changed nothing, as happens while the server runs and has the only current copy. The network repeated
messages with delays of up to 10 s, and 5 s later, with the server marked down, the map made it gone. The command names only a server, so a
late copy cannot be told from a new order. It should carry the version of the map that the operator saw, as `DropOwner` does.
[It now does](damage-and-scrub.md#refused-orders).

At `099c64a`, seed 105772 left a server in sync that never answered. It had proposed a recovery with a longer log, and at once owed its
index every entry of that log. Another server won, and those entries were truncated. The debt now begins only when a log has won.
`RejoinTest` has the case. Seeds 102,000 to 106,999 then passed at `b58f632`.

## Seed 5144

It once ended without rest, with one server left, on a tree from before `eeca527` that was never committed. That run cannot be replayed,
and the seed passes on the saved trees before and after it, and at `3bcc3de`. A seed's shape does not change: this one has two servers.

| Seeds | The nearest saved tree | `4e577e9` |
|---|---|---|
| 6,000 as they are | None failed | |
| 6,000 of drains, lost servers and bad networks only | None failed | None failed |
| 5,000 on two servers, with a server started again within a second of its `declare-lost` | 2 failed, with that message | None failed |

In both failures the order was refused, and a late copy made the server gone 0.5 and 5.5 s later. That is the fault of seed 83049.

## The long run at `586a3bb`

Seeds 0 to 99,999 ran once at commit `586a3bb`, in 42 minutes on four to six shared cores: 35 simulated days,
1.8M faults drawn, 28.5M acknowledged writes, 129M reads and 14.4M complete searches. No answer was wrong and no write was lost.
Two seeds failed, and both causes have been fixed.

## Messages at 2,000 servers

`Scale` takes 2,000 servers, 8,000 groups and 50 routers through the phases below. It adds the real
fan-out with its relays, the tree and term statistics, but not placement's counts. Each server gets about
one write and one read a second, and the cluster 20 searches. Each share counts as a random number of
matches, so a search's total shows whether every share was answered exactly once.

In one run at commit `346cc23`, all 432 searches were complete and right, and 72,805 writes were acknowledged.
Searches stop before the power cut, and until then every read was answered. Messages are those sent plus
received per second, at the busiest node of each kind unless it says mean. Peers are all that a node has
talked to since the idle phase began.

| Phase | Seconds | Mean server | Server | Router | Coordinator | Server's kB/s | Peers of a server / router / coordinator | Slowest search, ms |
|---|---|---|---|---|---|---|---|---|
| First start | 0.8 | 484 | 1,224 | 45 | 21,932 | 34,104 | 177 / 9 / 2,052 |  |
| Idle | 5.0 | 205 | 433 | 42 | 269 | 16 | 100 / 88 / 101 |  |
| Writes and reads | 5.0 | 240 | 478 | 441 | 242 | 30 | 124 / 88 / 101 |  |
| Searches too | 5.0 | 316 | 984 | 504 | 278 | 55 | 130 / 89 / 101 | 3 |
| Moves in every group | 5.0 | 384 | 1,205 | 465 | 795 | 115 | 133 / 90 / 160 | 4 |
| A relay frozen for 3 s | 3.3 | 339 | 1,934 | 518 | 414 | 108 | 155 / 90 / 183 | 52 |
| 20 servers lost, until evicted | 1.5 | 378 | 1,985 | 703 | 1,461 | 350 | 158 / 90 / 602 | 132 |
| Until green again, with a grace of 5 s | 8.0 | 367 | 1,881 | 483 | 633 | 237 | 164 / 92 / 715 | 28 |
| Power cut everywhere, until green | 2.0 | 876 | 3,347 | 1,327 | 33,104 | 40,088 | 918 / 98 / 2,002 |  |

The simulated links have no bandwidth limit, so a real start spreads the same bytes over longer. An idle
server's messages are nearly all heartbeats with its two dozen neighbours, and the busiest server is a
relay or high in a tree. At 192 servers, `ScaleTest` holds that a server's messages do not grow in step
with the cluster, and bounds every node's peers. [Between nodes](../docs/network.md#what-still-grows-with-the-cluster) lists what does grow.

## Whole nodes

The seeds ran none of `search`, `rest`, `router` or `placement`, and writers never raced on an id. Much of that code blocks. Rewriting it as state machines would have changed what was to be tested,
so it runs on virtual threads that the seeded queue schedules. That needs `--add-opens` in the tests, and `runtime.Platform` in place of the JDK's clocks. A seed takes about 6 s.

Three batches of 70, 150 and 40 seeds broke no promise. We also broke the product on purpose in nine ways, with ten seeds each.

| Break | Caught |
|---|---|
| A member answers without confirming that its index has the edits | Seed 4 |
| An unknown outcome is called a refusal | Seed 0 |
| A late write is not refused | Seed 0 |
| A write ignores its client's hanging up | Seed 2 |
| Writes claim no room | Seed 1 |
| Log entries are not synced | No |
| An index may lag 20 s | No |
| A cover's reply waits for no clearance | No |
| A move changes the owner for every generation at once | No |

So these runs have been seen to fail for promises 2, 4 and 5, and not yet for 1 and 3. Servers seldom differ for long enough for a search to meet it.
So a third of them now have a slow index, and searches of everything are more frequent. [Other runs](#second-faults-and-standby-copies) catch the four misses.

With slow indexes a seed at first no longer replayed. We suspected the waking of threads, wrongly. Comparing traces found three orders that no seed had chosen:

| Order | Came from | Now |
|---|---|---|
| The words that an edit loses, and so the one that it waits for | A counter in HPPC, which the whole process shares | The simulator sets it after each event |
| The indexes that a server wakes | `Map.copyOf`, which differs between processes | A plain hash map |
| The ids that a bulk's updates settle | Identity hashes | Their order in the bulk |

## Second faults and standby copies

The runs above missed those four, and two real bugs: [a second stop](bugs/second-stop-hides-listings.md) and [a split](bugs/split-doubles-and-revives-listings.md).
They stay as they were, and two kinds were added beside them.

| What the runs lacked | Now |
|---|---|
| Routers prefer owners and name nearly the same map. | `ShareSearches` asks any member, as of any recent map. |
| Ids were overwritten, and an edit stops a late index from answering. | New ids keep coming, and are written once. |
| Power was seldom lost everywhere. | It is in every seed. |
| Nobody looked at standby listings. | `CopyAudit` compares each index with its store. |
| An index emptied its backlog, or opened all its groups, in one instant. | Adding a listing takes time. |
| No index had two files, and 8 kB of log never reached back to a checkpoint. | `RestartRun` has 17,000 listings and the product's limits. |

The first nine breaks were not kept, so they were planted again from their descriptions. Most runs stopped at the first seed that failed. Any change to the product gives the seeds other courses.

| Break | Planted in | Caught by |
|---|---|---|
| No confirming of edits | `ShareServer` | `api` 0 |
| An unknown outcome is a refusal | `PendingPart` | `api` 1 |
| A late write is not refused | `Dates` | `api` 0 |
| A hang-up is ignored | `PendingPart` | `api` 2 |
| Writes claim no room | `Placing` | `api` 0 |
| Entries are not synced | `GroupLog` | `recoveries` 0, as a group that never recovers, not as a missing listing |
| An index may lag 20 s | `Releases` | `recoveries` 0 |
| A cover waits for no clearance | `ShareServer` | `recoveries` 0 |
| A move shows in every generation | `Selection` | `recoveries` 0 |
| A split doubles listings | `StoreFollower` and `Backlog`, without the fix and the audit | `recoveries` 2 and 7 on one tree, and none of 0 to 7 on a later one |
| A second stop hides listings | `2e4dda70` itself, since the fix deleted the checkpoint | `restarts` 0 and 1, of 0 to 3 |

So the split's bug is caught only now and then: by 3 of 32 runs, over four drafts with 30 groups. It needs the index to take the upper half first, and `SplitWhileBehindTest` remains its guard.
On the right product 164 seeds of recoveries passed, and 23 more after bursts of new ids were added. Few seeds of restarts were run.

The last two workloads were shaped with their bugs in hand. They show that the simulator can reach such states, not that it would have found them unaided.

A draft failed 2 of about 50 seeds on the right product. A search had shown a new listing whose acknowledgement a stalled index held back, and 2 s later that index still answered without it.
Promise 1 counts from the acknowledgement, so all runs do. The old run counted from the first sight until a change of timing made its seed 4 fail so. There the listing's only earlier write was hung up on after 1 ms, and was never shown.
Counting only from acknowledgements would bind no unanswered write. So one that is surely an edit is due in searches from its first sight, and any other once the cluster rests or a write that it superseded is 2 s old.

## What a run of replication checks

| When | Check |
|---|---|
| After every event | Nodes that hold a version of the map hold the same one, and it keeps the map's rules. One server's index of one group, taken in turn, shows every write acknowledged 2 s ago if that server would answer for it. |
| Each write's reply | It is on two copies, was applied once, and fits a possible earlier state. So does a conflict. Every server that would answer for the id has it. |
| Each read | It is no older than anything acknowledged or read before it began, and never shows a refused write. Some reads chase writes that are in flight. |
| Each search | Its shares are answered at different moments by any server that is willing, as of a current or an old map. No listing appears twice, is missing, or is more than 2 s stale. |
| Afterwards | The faults are those that [need no operator](../docs/guarantees.md#what-failures-cost), except to add a machine if too few are left. The cluster turns green within 3 minutes. Every id reads and writes, and all copies agree. |
| Last, with relays | If every group has three members, one server is killed or frozen. For 4.5 s every search and read must be complete within 500 ms. Or its messages to other servers are lost, and the limit is 2 s. |

Each id has one write in flight at a time.

## What a run of whole nodes checks

Writers race on 2 to 12 ids. They index, create, update, update with no change, delete and delete by query, singly and in bulks, with
`if_seq_no` or external versions. One in six has a time limit, and hangs up at it. Another 90 listings for each server make four words tracked, and edits and
deletes try to crowd those onto one server. The load also runs for 4 s of green health before the faults, and after them.

| [Promise](../docs/guarantees.md) | Check |
|---|---|
| 1 | An acknowledged write has two copies, is applied once, and is in every later get, hit, total and facet. Only a new listing may take 2 s to reach searches. |
| 2 | Replies and the order of requests in time never put two versions before one another. A facet has a bucket for each version, so what it counts binds later answers as a hit does. A delete must explain each absence. |
| 3 | No listing is shown or counted twice. The hits, the total and two facets agree. An answer that names no server lacks nothing. |
| 4 | No refused write is ever seen. None follows a write sent after its client hung up or got a 500, or replaces what a request 0.25 s later wrote or found unchanged. Conditions hold, and no update undoes a write. |
| 5 | Ten times a second while the cluster is healthy, the leaders' record stores are counted. No tracked word is above 1.3x. |

Afterwards every request has had a reply, health turns green within 3 minutes, and a search counts every listing.
An export, read in slow pages, has each lasting listing once. These clients use no scrolls, aliases or redefinitions.
