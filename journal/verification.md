# Checking the promises from outside

The simulator shares its authors' picture of the system, and runs neither Lucene, RocksDB, Netty nor the
HTTP layer. `verify` was written apart from the rest, from the promises and the API page. docs/verify.md is
its manual, and docs/guarantees.md lists each promise with its check. The runs are here.

## One writer per id, not a general linearizability search

A general checker searches the orders of concurrent writes, which is exponential in the writes of unknown
outcome, and faults make many of those. It was not built. Instead each id has one writer, whose
revisions can apply only in rising order. The check is then one pass that keeps the newest revision
acknowledged or shown by each moment.

That order rests on the promise that a 504 is never applied after a later write, so it tests that promise
too. It does not hold for a request with no reply, and such an id is retired unless it has external
versions. Concurrent writers are covered by races on one condition, where at most one may win.

Hits alone cannot show a share answered twice, since the router drops repeated ids. So there is a fixed
population with known totals, and a facet on the id of the changing listings.

A delete by query has no reply per id. The checker turns it into a write to each listing that it must have
deleted, and one of unknown outcome to each that it may have. An export's pages count as gets, and a whole export
as one long get. So both reuse the one check.

## Judging balance

At first balance was judged only after faults and writes had stopped, and a green cluster at 2.11x passed. Judged at
every green look, it failed in every run. Filling servers now keep the cluster yellow, and a fast load delays
tracking. What was left was a second or so after uneven deletes, which now [wait for moves](waiting-for-balance.md).

| Option | Verdict |
|---|---|
| Turn health yellow above 1.3x | Refused: the promise would be true by definition. |
| Judge only how long an excess lasts | Refused: that is a weaker promise than the one made. |
| Exit with 1 for each excess | Tried, in `bd78943`. Nearly every run failed, which would hide a wrong answer. |
| Count each as a violation with its own exit code, and fail on a spell over 15 s | Kept. The 15 s was set before any spell was timed. The process test accepted that code until `eb399fb`, where its command exited with 0 twelve times in twelve. |

The first option came back in part. At `15e4df3`, every spell above 1.3x was the first green second after a fault, with moves
already under way. So since `eb399fb` a returning server stays filling, and the cluster yellow, while the worst word is above
1.29x and falling. That shrinks the time in which the promise applies, and levels no word. A ratio still never turns a green cluster yellow.

That excuse is gone. `verify` now takes no notice of the colour: it reads from the status whether all nodes are up and in sync,
forgives a server's first filling only, and judges with the floor at 32. On the build before the one-rule gate, that found 19 of 60
looks above 1.3x in the process test, all at the start of the run, and up to 1.74x. With the gate it found none of 55.

## Totals

`verify` passed a release whose counts still held acknowledged deletes, because the checker gave every total 2 s. It also
compared a total only with its facet, never with its hits. Both were the promise as then written, and neither is what a user expects.

A search with hits is a poor test of the first, since a router could repair its total from the hits that it drops. So one client
deletes, and at once asks every router for counts without hits. On the old index, in the 70 s process test, 575 of 879 counts
after a delete still held it, and 191 of 1,583 totals disagreed with their page.

## Reviewing the tests of the rewrite

The index, the fan-out and the gate were replaced together with their tests, so a second reader compared the new tests with those of 0.1.0.

| Change | Verdict |
|---|---|
| No test searched while the indexer wrote, nor in an old view after folds | Lost, and restored in `PlanAnswersTest`. |
| Index files that are cut short, or damaged in their headers | Lost, and restored in `DamagedIndexTest`. |
| Frames whose messages are lost, and the bound on frames to servers that are all behind | Lost, and restored in `FramesOutTest` with the new bound. |
| Three exact lists of broken promises in `CheckerTest` became "contains" | Restored. |
| A facet may now exceed its total, since dropped hits leave only the total | Right, but nothing asked for a reason. Each such listing must now have had a stored form that did not match. |
| A slow server was hedged in 55 to 60 of 100 searches, and the test now asked for over 10 | It is 22, because the budget now counts each neighbour that is asked. The test holds that figure. |
| `LeasesTest` reads up to 20 times for a write to show, before it freezes the leader | Only its set-up. What must hold afterwards is unchanged. |
| The simulator's index trails by up to 10 ms, not 400 | It follows the real one, but narrows the window for faults. 3,000 seeds also passed with 400 ms put back. |
| A drained server's name may fill again without counting against balance | Right: it joins as a new server. |
| 504 became 500 on writes; the benchmark's share of repeated searches fell | Deliberate changes, and as strict. |

No seed of the simulator gives the run that it gave in 0.1.0, because the simulated nodes draw their random numbers differently.
So that 83049 and 88785 pass shows little. The first one's fault has a test of its own, `aLateCopyOfARefusedOrderChangesNothing`.

## Planted bugs

Each was a patch to a scratch copy, run once with `--seed 1 --listings 6000`.

| Bug | Faults | Violations |
|---|---|---|
| `Leader` acknowledges as soon as it has logged | `broken-last-write` | 11 lost writes, 171 older versions, 2 undone deletes, 67 late searches |
| `Standing.leased` is always true | `cut-off-leader`, by freezing | **none** |
| The same | `cut-off-leader`, by cutting links | 65 older versions, 1 lost write |
| `Search` shows a hit that it has fetched before without confirming it | `pause-server` | 1 older version, in a run of 4 s |
| A late owner's answer is merged beside its covers | `pause-server`, `pause-zone`, `kill-server` | 31 wrong totals, up to 6,183 for 3,000 |
| `Fence` does not wait out an extended lease | `isolate-majority` | **none** |
| Four at once: a write's refresh is skipped, an export's cursor jumps, a delete by query stops after a page, an update drops other fields | `pause-server`, 60 s, 4,000 listings | 90 after a refresh, 8 of 8 exports, 6 of 7 deletes by query, 162 facets |

The first guess was that freezing each side in turn would do for a partition. It does not: the leader woke,
with no lease check, and still gave no stale answer. Most likely it read the new map from its sockets
first. Hence the proxy, with a hosts file per node so that it knows who is calling.

The `Fence` bug is still not caught. It needs a lone member to gain a partner and take writes within the 10 s
of the extended lease, and on that overloaded machine writes stalled for 26 s.

## What it found

| Finding | Seen | Outcome |
|---|---|---|
| A damaged store file passed `open`, and the first read of it ended the process | Seeds 100 and 200, `damage-store` | The server sets the store aside and copies its groups. |
| A full disk ended the process when a Lucene merge met it first | `full-disk`, 1 of 4 traced and 1 more likely | A failed merge no longer does. |
| Two live coordinators waited for a dead third for over 6 minutes, so no server could be evicted | Seed 300 | A restarted coordinator now keeps its vote, and health is yellow while one does not vote. `coordinator-then-zone` repeats it. |
| The worst word is above 1.3x on a green cluster after a server joins empty | Every run | The cluster is yellow while a server fills. |
| A search that hits a listing with a write in flight at a failed leader waits for the next leader | In 3 of 14 kills of a server or zone, a search took 2.6 to 3.1 s. The cause is inferred, not traced. | Fixed in `a70af4d`. The guess that answering sooner must be unsafe was wrong. |
| A full disk ended a coordinator for good. A zone then lost power, and about half of the answers were incomplete for 90 s | Separate machines, `3bca39b` | It stays up and writes its store again. `full-coordinator` repeats it. |
| A restarted server took its shares back while cold, and searches took up to 7.1 s | Separate machines, `3bca39b` | A server that cannot keep up is covered. |
| A page of 150 came back with 146 hits and no server named. Its first round took over 3 s, which left no time to search deeper | Seed 2108, `one-way-cut`: 1 answer in 103,000 checks | A full round always follows, and a page that stays short names a server (`f6ce1ca`). |
| A write with a confirmed refresh was missing from a search 0.2 s later, as a member joined its group | Seed 2079, `kill-two-servers`: 1 answer | A joiner shows all that it has released before it answers (`bd56c2a`). |
| A server ran out of heap while opening a damaged index, and exited | Seed 3024, `damage-index` | Checksums are checked before Lucene parses a file (`f0bcd33`). |
| An export page showed revision 898, 0.4 s after a search had shown 899 | Seed 4001 at `346cc23`, `one-way-cut` | A scan needed only the writes of 2 s ago. It now polls the other members as a get does; `LeasesTest` reproduces it. |
| The router with relays named a killed server as missing for 40 s, in searches of changing listings | Seed 4002 at `346cc23`, after a one-way cut, an isolation and a freeze | It was [its range's only relay](relays.md#a-range-with-one-relay). Fixed in `8249588`. |
| Paging by score through 2,000 unchanged listings gave 273 of them, while others were being written | A script that tried the promises that no process test covered, at `15e4df3` | A cursor had never pinned the statistics: JSON carried its score as a float, which cut the version off. The unit test skipped the JSON, and `verify`'s scores all tie. Fixed in `cd166ee`. |
| A server's index could not be written for minutes, and health stayed green. With its folder a mount point, it never recovered | A real full file system under the index alone, at `8e66131`. `full-disk` misses this, since its limit stops the store first | Such a server leaves its groups, and only the folder's contents are deleted (`1e09350`). |

The short page, the refresh and the damaged index came from 21 short runs side by side on slow 2-core machines, while 55 minutes of single runs
had shown nothing. Each struck once in about 700 faults, so an hour without a violation proves little. Their
seeds ran clean at `f6ce1ca`, though a seed does not repeat timing.

In seed 300 all three coordinators restarted. One came 0.4 s too late for the election, and so dropped its
store to rejoin. A partition delayed that, health turned green, and the leading coordinator's zone was
killed 2 s later. In seed 202 a zone was killed 2 s after a coordinator's restart, and 237 of 886 answers
were incomplete, probably for the same reason. 

In the first run on separate machines nothing broke a promise, but two mistakes cost evidence. The nodes' logs were on the
disks that lost power, so the 7 s write stall after the first cut could not be traced. And the `bench` runs
slipped against a fixed timetable of faults: both freezes began outside a measured window, and a zone was
killed at 70% of the peak, just after another server's restart. That accident shed 60% of the searches.

Two faults were the checker's own. A reader could ask for an empty list of ids, and the 400 counted as a
violation. A reader could also start before any block existed, which ended two runs without a verdict.

A third made write stalls look up to 127 s long: an id that a client gave up on counted as stalled until its next write.

A fixed timetable misled once more, at `cd166ee`. Two freezes under `bench` stalled writes for 5.0 and 4.0 s. The logs
showed that each came while a restarted server was still rejoining, which left one group with one copy. That is two failures, and
the writes were rightly refused. The same two servers were then frozen on a green cluster at the same rate. The manual has both.

## Tried once

Promises that no test follows on real processes, on six local servers at `cd166ee`. The machine was badly overloaded.

| Promise | Seen |
|---|---|
| A pinned word is held within 1.3x | Its mean was 36. Edited into 30 listings of one server, it stayed at 1.23x or less by the real indexes, read afterwards. That one bulk took 19 s, and 12 s at `15e4df3`: each write may wait its own 3 s. |
| Without coordinators, writes go on, and a new field is refused | 40 of each, as documented. |
| A server dies as well | Its groups' servers were named within 12 s, in counts too. The manual said that their writes are refused, but 18 of 25 got a 504 after 20 s. It now says so. |
| Two or all members of a group die | As documented. No acknowledged write was absent afterwards, and no refused one present. |
| A rolling restart of three machines, under `verify --url` | No violation and no incomplete answer. But one election took 14 s, and writes waited 16 s. On an idle machine at `eb399fb`, it took 1 s and no write waited over 1.1 s. |
| A leaked key is replaced | The cluster came back with all its listings, and the old passwords and authority no longer worked. |

## Runs after the rewrite

All were on one 32-core machine that other work kept overloaded. No answer was wrong, no acknowledged write was lost, and every run recovered
from every fault. A row with "all" is `verify --seed S --listings N`, with each of the 37 faults, and more while the index is recreated.
A row with "by script" is `verify --url` on a cluster from `up`, since `verify`'s own nodes run without the optimizing compiler.

| Commit | Seed | Listings | Minutes | Faults | Acknowledged writes | Searches | Moves | Healthy looks above 1.3x |
|---|---|---|---|---|---|---|---|---|
| `8e66131` | 9001 | 60,000 | 9 | 37, all | 29,308 | 74,013 | 174,895 | 0 of 455 |
| `fb0bd26` | 9002 | 90,000 | 10 | 51, all | 33,986 | 110,756 | 507,111 | 0 of 503 |
| `5f04a28` | 9003 | 120,000 | 5 | 11, by script | 26,946 | 74,155 | 200,235 | 0 of 711 |
| `83a35e2` | 9004 | 60,000 | 6 | 20, of disks and members | 28,067 | 85,482 | 222,649 | 0 of 601 |
| `f6f811d` | 9005 | 60,000 | 8 | 43, all | 25,371 | 91,651 | 173,748 | 0 of 556 |
| `f6f811d` | 9006 | 120,000 | 3 | 7, by script | 15,490 | 46,188 | 123,740 | **1** of 511 |
| `966d14d`, without the change to large reads | 9008 | 60,000 | 7 | 37, all | 26,812 | 87,439 | 172,953 | 0 of 567 |

That look counted 1.32x by searching, when the report said 1.11x. An uneven delete had just caused 4,800 moves in under a second, and searches name a
map that is 0.7 s old, which fits. It is not cured: the gate would have to wait that long in every round.

A script checked what `verify` does not ask: phrases with facets against a model, collapsing, scrolls, updates by query beside edits and deletes,
and `cardinality` and `top_hits` straight after a delete. Servers were killed and stopped during a fold, frozen, added and drained, and two had real
file systems that were filled. Four runs of five minutes made 323,000 writes and checked 37,000 answers, and none was wrong.

| Finding | Outcome |
|---|---|
| A first load on 12 servers took words that had just become tracked to 1.34x | [Made rare](one-rule-for-waiting.md#what-went-wrong), in `83a35e2` and `f6f811d`. |
| While one server's index had failed, a leader that shared no group with it refused writes for balance, for 33 s | In a small cluster, no write waits while any group lacks a member. The slowest write in that fault then took 0.3 s. |
| Simulator seed 63777, one of 54,000: with a relay cut off, a search took over 2 s. Searches from an earlier outage kept the budget for asking twice empty | A stuck request may overdraw it (`966d14d`). 19,000 seeds then passed, that one among them. |
| A word added to 600 listings of one of nine servers reached 5.6x to 6.5x, and was at 1.30x to 1.44x after 23 s | Health named it as unlevelable. Seven servers can hold those listings, so 1.29x is the best possible. |
| Eight bytes overwritten in a blob file went unnoticed for 150 s, in 1 of 15 trials. The others took 3 to 42 s | The scrub passed over replaced values, and a file's two ends. [Every byte is now checked](damage-and-scrub.md#damage-that-the-scrub-missed). |

A refresh that times out was tried on three servers at `5aa5320`, with one's indexing thread suspended. A `PUT` and a `_bulk` each gave 201 after 10.1 s,
with `_shards.successful: 3` and that server in `failures`. Both listings were found afterwards.

## Several indexes, redefinition and checkpoints

`verify` never redefines an index, has no nested field, and does not put back part of a disk. So a second recorder was written by a reader who had
written none of the product. It was a throwaway script on the official JavaScript client with its default retries, and is not in the repository.

It ran six servers and three routers, one with relays. Three indexes shared the same ids. One was only written, one was redefined without pause, and one was
copied and switched behind an alias by [both procedures](../docs/indexes.md#replacing-an-index). Each listing's id and revision were a keyword, also in its nested objects,
and each definition made a term of its own. So a facet without hits showed which version each index had counted, and under which definition.
Wrong facets planted in a trial run were caught.

Its 28 faults were kills, freezes and cuts, two of them aimed at the switch, and disks that came back empty, old or damaged. Others put an old index, an old checkpoint or a neighbour's index
beside a current store, or a current index beside an old or absent store. A neighbour was then frozen, so that the standby listings answered too.

| Commit | Listings in each index | Faults | Acknowledged writes | Searches | Alias switches | Redefinitions | Wrong answers | Green looks above 1.3x |
|---|---|---|---|---|---|---|---|---|
| `39bf82f` | 6,000 | 21, until the script failed | Not counted | 20,758 | 23 | 42 | 0 | **2** of 289 |
| `57c20f2` | 6,000 | 45 | 138,804 | 37,776 | 55 | 58 | 0 | **1** of 409 |
| `4a114014`, writing through the alias | 2,000 | 29, none of disks | 77,248 | 33,623 | 68 | 75 | 0 | 0 of 415 |
| `dcbb52e4`, with the optimizing compiler | 24,000 | 19, all restarts | 130,527 | 24,216 | 3 | 27 | 0 | 0 of 273 |
| `43632a2d` | 6,000 | 18 | 74,094 | 23,033 | 20 | 42 | 0 | 0 of 262 |
| `bdeb338b` | 6,000 | 37 | 141,087 | 49,711 | 49 | 84 | 0 | 0 of 478 |

`verify --listings 12000 --clients 2` gave no wrong answer either, but **exited with 3 every time**. It also judges a returned server that is still filling.

| Commit | Seed | Faults | Healthy looks above 1.3x | Worst | Longest spell |
|---|---|---|---|---|---|
| `be0142b` | 8101 | 37 | 108 of 606 | 2.14x | 5.2 s |
| `57c20f2` | 8102 | 8 | 46 of 148 | 1.81x | 4.2 s |
| `43632a2d` | 8103 | 37 | 85 of 538 | 2.14x | 6.6 s |
| `bdeb338b` | 8104 | 37 | 4 of 382, and 18 of a copy, which are excused | 1.37x, and 1.58x in a copy | 0.8 s, and 1.8 s |

In the last run, every spell began within 0.4 s of health's return.

Release 0.1.0 wrote 30,000 listings with edits, deletes and external versions, and was killed under writes during a drain. `bdeb338b` was killed three times while it started on
that folder. Every listing, version, sequence number, total and facet then agreed, and 1,773 old versions of deleted listings got a 409.

| Finding | Outcome |
|---|---|
| **Some writes wait for good.** A bulk edited a word into 600 listings of one server, on a healthy cluster. In 1 of 10 tries, 401 edits got a 429 five times in a row, with the counts frozen at 41, 38, 40, 0, 40 and 40. | Open at `bdeb338b`. Probably the cap is 41, and that is too little above the mean for a move. Not traced. |
| In another of those ten, the word was excused as unlevelable and reached 3.1x. The other eight held it within the limit, in 17 to 32 s. | Open at `bdeb338b`, and not traced. |
| A word that a redefinition made stayed at 4.29x, on a green cluster. | The planner kept the listings' old words (`d54f3e2d`). It is now level in a second in some clusters. In two of five it took over 10 s, and 60 s when it was timed. |
| A word reached a mean of 32 with 44 on one server, 5 s after a restart. | Probably left over its cap while it was untracked. Such a word can no longer be added to (`d54f3e2d`). |
| At a redefinition's switch, the report showed 2.13x for a word that every listing had. | It summed unfinished recounts. Such a server is now reported as missing. |
| An `_mget` that the memory budget refused was a 200, with the error in each item. | It is a 413 or 429 (`4a114014`). A router of 256 MB then gave 1,549 right answers and no wrong one beside 316 hang-ups, a freeze and a kill. |
| Health was green 2.1 s after every server had been killed. | That is within the time taken to notice silence. Searches named all six as missing. |
| After every node is killed, a reindex's task is a 404, and not `task_lost_exception`. | Tasks are kept in memory. |

The tests that changed since `4e577e9` were read against those that they replaced.

| Change | Verdict |
|---|---|
| `RestsTest`, `MovesTest`, `GroupPlannerTest` and `replication.RejoinTest` expect a slower rebuild | As strict: each figure follows from the new floors. |
| `HeadroomTest` allowed 40 ticks for a fall that takes 27 | Weakened, and restored. |
| The hedging test lost its upper bound, and allowed 5% when the budget was 2% | Weakened, and restored. |
| `GateTest` gave way to `LedgerTest`, `PromiseTest` and `ChoiceTest` | Stricter on the bound. Two cases were lost and restored: a server that is away, and one already over its limit. No test finds the stall above. |
| `ServerIndexTest` deleted the checkpoint beside stray files, and listed only bases | Weakened, and restored. |
| `FanOutTest` expects 55 to 80 frames of a slow server, not 80 to 125, and passes over the first 40 searches in another case | Both were changed to fit the resting of slow servers. The second is weaker. |
| `verify` gives a copied index 3 s after a return | Weaker for copies, and the same for its own index. Copies had also left the rule of 15 s, and are under it again. |
| `LargeReadsTest`, `DocumentsIT`, `RelaysTest`, `RedefinitionIT`, the formats and the simulator | As strict. `SheddingTest` went with its feature. |

## Runs before 0.1.0 was released

The machines were virtual, with AMD EPYC cores of uneven speed, and traffic between them went through tunnels.

### Random faults

Each run is `verify --seed S --seconds N` on six cores, or four at `586a3bb`, starting from 6 servers and 3 routers. **No answer was wrong, no acknowledged
write was lost, and every run recovered from every fault. But three of the five broke the promise of balance.**

| Commit | Seed | Length | Faults | Acknowledged writes | Searches | Green looks above 1.3x | Worst green look | Longest spell |
|---|---|---|---|---|---|---|---|---|
| `eb399fb` | 5101 | An hour | 141 | 227,568 | 711,693 | **13** of 899 | 1.37x | 5.2 s |
| `eb399fb` | 5102 | An hour, overloaded | 75 | 190,731 | 407,635 | **5** of 545 | 1.35x | 2.0 s |
| `2c8bbbe` | 5101 | 17 minutes of adding and draining | 13 | 82,006 | 227,777 | **5** of 234 | 1.34x | 1.9 s |
| `586a3bb` | 5101 | 14 minutes of cuts, freezes and kills | 54 | 36,929 | 94,612 | 0 of 243 | 1.25x | |
| `2c8bbbe` | 5101 | An hour | 141 | 228,799 | 685,805 | 0 of 867 | 1.29x | |

Those looks are four spells, each of a word that the clients delete in bulk. In the longest, a drain stopped the bulk from waiting, which
`2c8bbbe` cures. The other three began within 6 s of a new server's filling, probably because a wait ran out. That is not cured.

| In the two hours at `eb399fb` | Times | Searches | Incomplete or failed | Slowest search ms | Longest write stall ms |
|---|---|---|---|---|---|
| A server is killed or frozen | 11 | 33,748 | 0 | 353 | 3,286 |
| A zone is killed or frozen | 12 | 30,585 | 0 | 804 | 3,525 |
| Six one-way cuts pile up | 6 | 62,537 | 189 | 8,756 | 23,602 |

The first two rows' stalls over 3 s are unknown outcomes after a change of mapping. In the later runs,
writes that were already waiting when the fault struck took up to 3.9 s. Green took up to 173 s from the start of a
fault that left groups with one copy, since their members are replaced at once and then handed back. A drain and rejoin took up to 208 s.

### Faults on separate machines

Commit `15e4df3` ran on 12 machines of 2 cores with 3 servers each, in three zones, with the security that `init` sets up. Two
routers had a machine of their own. One was set to use relays, and all else was default. A third router was on the machine
that was cut off. Two runs of `verify --url` shared the cluster for 15 minutes, with `--listings` 36,000 and 18,000.

They saw 76,400 acknowledged writes, 132,700 searches and 49,900 moves. No write was lost and no answer was wrong. The worst word
in 1,090 green looks was at 1.27x, or 1.70x if words too new to be tracked count, during the loads.

Each fault struck once. Its row is the larger run's, through the first two routers, and lasts until green.

| Fault | Searches | Incomplete or failed | Slowest search ms | Longest write stall ms | Green after its end, s |
|---|---|---|---|---|---|
| None | 41,544 | 0 | 1,572, just after a start | 3,143 | |
| A machine is frozen | 2,127 | 0 | 280 | 3,301 | 8 |
| A machine loses power and its unsynced writes | 7,519 | 0 | 274 | 3,517 | 50 |
| A machine's disk is full, and its servers' and coordinator's writes fail | 10,959 | 0 | 274 | 2,666 | 35 |
| A machine with a coordinator is destroyed and replaced | 12,597 | 0 | 256 | 2,450 | 73 |
| A machine cannot be heard | 3,341 | 0 | 134 | 2,504 | 6 |
| A machine cannot hear | 3,828 | 0 | 158 | 3,160 | 12 |
| A machine is cut off | 3,188 | 0 | 227 | 3,441 | 6 |
| A zone is cut off | 3,427 | 0 | 383 | 3,650 | 5 |
| Those four, seen by the smaller run, which also used the cut-off router | 3,212 | 860 | 8,583 | 21,189 | |
| A zone loses power | 8,794 | 0 | 2,724 | 3,441 | 83 |
| Two machines' wall clocks jump an hour, one each way | 755 | 0 | 202 | 1,095 | |

Most stalls over 3 s are those unknown outcomes, since the clients changed the mapping about every 2 s. The one without a fault fits a
wait for balance, but waits are not logged.

Last, with the clocks still wrong, all the machines and routers lost power at once. Answers were complete 37 s after they were started,
and health was green after 46 s.

### One failure under load

The targets, at 70% of the peak, are no incomplete answer, no search over 500 ms, and writes resuming within 3 s. For a
zone, the target is complete answers at half of the peak.

On the same cluster at `cd166ee`, `bench --listings 72000 --words 100` found a peak of 2,752 searches/s through one router without relays, at 7
writes/s. The rows come from three runs of `bench --rate N --writes-per-second 100`, of 205, 100 and 120 s. No answer was wrong.

| Fault | Searches/s | Incomplete | 429s | Slowest search ms | Slowest write ms |
|---|---|---|---|---|---|
| None, for 20 and 15 s | 1,926 | 0 | 0 | 133, 166 | 119, 371 |
| A server is killed, twice | 1,926 | 0 | 0 | 211, 211 | 2,450, 2,364 |
| It starts again | 1,926 | 0 | 0 | 293, 184 | 748, 412 |
| A server is frozen for 15 s, twice | 1,926 | 0 | 0 | 145, 150 | 2,390, 2,304 |
| The same while a killed one is still rejoining, which left a group with one copy | 1,926 | 0 | 0 | 383, 444 | **4,974, 4,017** |
| A zone is killed for 25 s, with its coordinator | 1,376 | 0 | **5,021** | 1,073 | 2,854 |
| It starts again, for 80 s | 1,376 | 0 | **5,260** | 1,458 | 2,671 |

One server's failure meets the targets. **Without a zone, every answer is complete, but not every search is answered:** 15% got a 429,
nearly all in the first 15 s. While it rejoined, 5% did.

## Earlier runs

Balance is left out of this table: most runs that judged it had a few looks above 1.3x.

| Commits | Where | Length | Faults | Other violations |
|---|---|---|---|---|
| `76ae5fe` to `05c4e02` | One machine, nine seeds | 63 min | 190 | Three runs did not recover |
| `3fdd0ae`, `05c83c4` | One machine | | 30, 17 | None |
| `f1794ae` | 12 machines, 24 servers | 9 min | 9 | None |
| `280a87c` to just before `1ef26f4` | Two busy cores, seeds 1002 to 1004 | 55 min | 99 | None |
| `3bca39b` | 12 machines, 24 servers | 13 min | 10 | None, but the coordinator's exit |
| `433ea49` | Seven 2-core machines, seeds 2068 to 2148 | 15 min each | 316 | The short page and the refresh |
| `b823ba9` | Fourteen 2-core machines, seeds 3009 to 3027 | 12 min each | 399 | The damaged index |
| `346cc23` | 12 machines, 36 servers | 11 min | 3 | None |
| `f6ce1ca` | 12 machines, 36 servers | 10 min | 10 | None. One of 296 green looks was at 1.302x. |

Random faults on one machine each, but for the hours at `346cc23`, which shared ten cores of a busy one:

| Commit | Runs | Faults | Wrong answers | Worst word while green | Longest spell above 1.3x |
|---|---|---|---|---|---|
| `041b0f4` | 14 of 7.5 minutes | 199 | None | 1.43x | 4.4 s |
| `f6ce1ca` | 8 of 12 to 15 minutes | 311 | None | 1.74x | 9.8 s |
| `346cc23` | 3 of an hour | 544 | The export page | 1.52x, and above 1.3x in 68 of 3,043 looks | 2.4 s |
| `b169757` | Seed 5101, unfinished | | None | 1.312x, in 1 of 484 looks | Under 1 s |
| `15e4df3` | Seeds 5101 and 5102, an hour each | 302 | None | 1.50x, and above 1.3x in 8 of 1,870 looks | 1.1 s |

At `346cc23`, 277 of 37,000 searches were incomplete or failed in 45 kills of a server, and kills or freezes of a zone.
With one server killed or frozen, the slowest search took 1.6 s and the longest write stall 3.9 s.

The hour at `b169757` was cut off after about 43 minutes, so it had no final reads. Until then it lost no write. Its look
above 1.3x came when a bulk's wait for balance ran out just after a server's return, and 60 deletes took 10.2 s with a zone
killed. Both led to [`15e4df3`](waiting-for-balance.md#what-went-wrong). Green took 157 s after a `storm`, and the router with relays gave
4 incomplete answers under six one-way cuts at once.

The same `storm` took 165 s at `15e4df3`. It had left groups with one copy, whose members were replaced at once. Handing those
groups back, four at a time, took the rest.

One failure under `bench`, on 12 machines of 2 cores with 24 servers, or 36 at `f6ce1ca`. No answer was incomplete but for 6 at `f1794ae`,
in the accident above.

| Commit | Fault | Searches/s | 429s | Slowest search ms | Slowest write ms |
|---|---|---|---|---|---|
| `f1794ae` | A server killed; it rejoins | 1,330 | 0; 53 | 413; 1,125 | 2,430; 2,156 |
| `f1794ae` | A zone killed | 950 | 53 | 1,288 | 3,392 |
| `3bca39b` | A server killed or frozen, four times | 740 | 0 | 401 | 2,554 |
| `3bca39b` | It rejoins, twice | 740 | 0 | 7,143 and 1,819 | 841 |
| `3bca39b` | A zone killed, and it rejoins | 530 | 765 | 3,854 | 2,611 or more |
| `433ea49` | A server killed or frozen, four times | 1,550 | 572 | 479 | 2,437 |
| `433ea49` | It rejoins, twice | 1,550 | 0 | 268 | under 800 |
| `433ea49` | A zone killed, and it rejoins | 1,110 | 667 | 651 | 2,635 |
| `f6ce1ca` | A server killed or frozen, four times | 1,200 | 0 | 250 | 2,336 |
| `f6ce1ca` | It rejoins, twice | 1,200 | 0 | 371 | 990 |
| `f6ce1ca` | A zone killed; it rejoins | 860 | 0; 2,390 | 737; 1,778 | 2,607; 4,999 |

At `3bca39b`, `bench` shared its two cores with two routers, which halved the peak.

## A filling server was given too much

`VerifyIT` failed in three full checks after `verify` began to copy a second index: a word stood at 1.4x to 1.6x for up to 6 s after an emptied server
returned. The guess was that the planners were resting. A log of each plan showed the opposite. The returned server lacked two indexes, its three leaders
all filled it from the first, on reports a few batches old, and it ended with half as much again as its part. Those listings had just moved, so they could not move back for 6 s.

| Moves to a filling server | Runs of seed 1 with a copy above 1.3x after the return |
|---|---|
| Claim no room until writes do | 3 of 3, for 2.2, 2.3 and 5.9 s |
| Always claim room | 1 of 4, for 1.2 s |

That last run also had a word of the main index at 1.33x for 0.9 s, and so failed. The server had been away for 20 s and got no new listings, which lowers every mean
among four servers. No move can go to it until it is back, so `VerifyIT` can still fail in this way. Its rule for the main index was left as it was. Placing new listings on
a member that is briefly away would remove the cause, but needs counts that only that member keeps.
