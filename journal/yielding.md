# Making fills and rebuilds cheap, and making them wait

## The problem

Nothing slowed copies, moves or their indexing. Adding 27 servers to 108 busy ones set off a quarter of an
hour of evictions: 5,015 of 9,639 searches were incomplete, and p99 was 41 s against 187 ms.

To reproduce it, 6 servers were added to 24 with 12,000 listings each, all on six cores, with
`EVENKEEL_BRIEF=1`. CPU by thread, in cores, before and during that fill at 120 writes and 20 searches a second:

| | Indexer | Merges | Planning moves | Everything else | Moves a second |
|---|---|---|---|---|---|
| Before | 0.5 | 0.6 | 0.15 | 2.8 | 20 |
| During | 1.0 | 1.2 | 0.4 to 0.9 | 2.9, starved | 400 to 600 |

Sending the copies did not show. Two thirds of the indexer's samples were in refreshes of small segments.

## Work that need not be done

**A move wrote six documents.** The role was part of the document, so each of the four members of a group
in handover indexed the listing again, and the source and target did so twice. Only two indexes lacked it.

| Option | Verdict |
|---|---|
| Update a doc value | Lucene rewrites the field for every segment that has an update, and a batch touches all of them. Rejected by reasoning. |
| Rename a whole share | Listings must be re-placed one by one. |
| Keep changed roles in memory, beside the segment | Chosen (18b275f). |

The disk format is as it was. A merge writes the old roles, so the new ones are carried over by serial. After
a restart the scan finds that a document differs only in its owner, and again changes only the role.
Expired documents had been deleted by their role's term, and now go by id, because the term can be out of date.

**Listings moved twice.** A fifth of them must move, and 46% did. Groups change hands an eighth at a time, and
levelling rushed to close gaps that the next handovers would have closed, and then to undo that. It now
leaves totals under 1.1x alone until the handovers end, and 25% move.

**Every word looked urgent.** A word at a harmless 1.15x is at 1.44x once the means fall by a fifth. The
planner took 0.15 off that, where it should have divided by 1.25, and so searched every group at its top
pace throughout the fill. That was a whole core of the six.

## What to yield by

| Signal | Verdict |
|---|---|
| Searches' latency | It depends on the queries, and a joiner answers none yet. Rejected by reasoning. |
| Low thread priority | Moves share the log and the indexer with writes, so it cannot pace those. It was [later used](#priorities-against-rests) for the rest. |
| Linux's run-queue or pressure files | Not portable, and the simulator cannot have them. |
| How late the replication loop's tick runs | Chosen (d911277). It adds no wake-up, and it is what heartbeats suffer. |

A lone sleeping process was a poor probe: it woke 0.35 ms late at 70% load and 0.5 ms at saturation. The
servers' own threads waited 2.5 and 10 ms.

Each run is the same fill at 24 writes and 10 searches a second, once. The rest of the machine was busy, and
the undisturbed figures differ by as much as a third. The first row is 55b3373 with the role change, the
yielding and the rules for handovers switched off.

| Option | Moved | Took | p50 before, during | p99 before, during |
|---|---|---|---|---|
| As it was | 132,482 | 309 s | 18, 365 ms | 57, 1,049 ms |
| All of this, late from 4 ms | 72,169 | 136 s | 13, 21 ms | 52, 106 ms |
| The drain after it | 72,537 | 173 s | 12, 27 ms | 44, 193 ms |
| Late from 1 ms, stopped after 90 s | 200 a second, near the floor | | 19, 27 ms | 72, 136 ms |

At 4 ms the drain filled four fifths of the cores. At 1 ms the fill was three times slower, and its ratio
little better. The limit is 2 ms, which was not run at this size.

## What failed

- **Yielding alone did nothing** (d911277 with none of the savings but the totals). At 120 writes and 20
  searches a second, p99 was 1.9 s against 2.2 s, and the fill was far slower. Thirty servers nearly filled those
  cores without any move, and the planners took the rest.
- **Smaller batches saved little.** At 250 moves a second in batches of about twenty, a move cost 9 ms, because
  every batch makes four servers sync, refresh and report. Batches now keep their size and come less often (55b3373).

## A rebuild at 70% of the peak

[On 48 machines](forty-eight-machines.md#the-rebuild-is-still-felt), all of the above still refused a third of the searches for two minutes. To see why, six servers
with 240,000 listings were pinned to a core each and searched 4,000 or 5,000 times a second. One was killed, and declared lost 10 s later.
The machine's load average was 50 to 100 throughout, so p99 swung fivefold with no fault at all. Trust the CPU times, and how long the
search thread waited for its core.

At `4e577e9`, the five survivors spent these seconds of CPU in 110 s, while 49,000 listings moved and 120,000 were copied:

| Searches | Folds | The JVM's compiler | Indexer | Flushes and compactions | Store's writes | Word counts | Planning moves |
|---|---|---|---|---|---|---|---|
| 144 | 53 | 36 | 22 | 17 | 11 | 8 | 7 |

Reading and sending copies did not show. Covering for the lost server took a search thread from 19% of its core to 27%.

### What was wrong

| Finding | Change |
|---|---|
| A copy begins by deleting its group's range, which counted as a dropped group. So the receiver compacted its whole store, and rewrote its blob files once 3% was garbage. | Only a range that held something counts. |
| RocksDB's threads, and any fold that was pressed, competed with searches as equals. | They run at nice 10. RocksDB's threads inherit that from the thread that starts them; its own option gives 19, at which a flush could stall writes. |
| Indexing a copy reached full pace within two minutes, whatever the load, and a lost server's moves never fell below 200 a second in each group. | The floor is 1/16, the ramp is a cube over three minutes, and those moves fall to 75 a second. |
| **In nearly every bad second, the compiler had a third to a half of the core.** A rebuild runs much code for the first time. We had not suspected it. | It gives way too, once the server is warm (`9367747`). |
| The statistics took a lost server's listings for a mass delete, and were counted again at each 5% that came back. | They wait for the moves, and counting gives way. |

### Priorities against rests

Folds used to rest 5 ms after each millisecond. `938e162` has both ways, behind `evenkeel.foldsRest` and `evenkeel.niceness`. Each row is one run of
that code, over the rebuild's first minute, at 4,000 searches a second. The compiler's priority was set from outside.

| Folds | Compiler | Search thread's wait, % of the time | A server's seconds with a wait over 40% | Folds' CPU, s |
|---|---|---|---|---|
| Nice 10 | As usual | 24 | 47 of 299 | 20 |
| Nice 10 | Nice 10 | 15 | 2 of 292 | 20 |
| Nice 10, and rests | Nice 10 | 16 | 8 of 287 | 24 |

Before the loss, the wait was 6% to 9%. With the compiler as usual and 5,000 searches a second, rests alone, nice alone and both all refused searches
for the first 40 to 60 s, and the noise hid any difference. So the first three changes did not cure it by themselves. Rests added nothing to a low priority, and were removed
in `9c70049`. They might still help where two virtual cores are one real one, which was not measured.

Pacing stays for moves and copies, because those run on the threads that writes need.

### Inversions

| Who could wait for a thread that gives way | Outcome |
|---|---|
| The indexer, for a fold, when deltas are full | Real, by reading the code. A full delta's fold keeps its priority, and never queues behind the others. |
| A restarted store, whose threads would inherit the priority of the check that found the damage | Real, likewise. Failures are passed on by an ordinary thread. |
| Every thread, at a safepoint | The longest of 979 took 23 ms to reach. |
| Writes, for a flush | Nice 10 keeps a tenth of a core. That is why it is not 19, or the idle class. It was [not enough](rocksdb-assumptions.md#flushes-and-short-compactions-cannot-wait). |
| Writes, in an overload | Offered 14,000 searches and 300 writes a second, no answer was partial or stale, and write p99 was 0.4 s. The servers were only 75% busy, so this is weak evidence. |
| A cold server's searches, for the compiler | It keeps its priority until it has been quiet for 5 s after 100,000 searches. |

### The result

| At `9367747`, 4,000 searches a second | Search thread's wait | Median second's p99, by 10 s | 429s | Slowest write | Green after |
|---|---|---|---|---|---|
| Before, and afterwards | 6% to 7% | 33 to 64 ms | 0 | 0.3 s | |
| One of six lost | 8% to 22% | 50 to 114 ms | 2,044 of 540,000 | 0.9 s, and 2.5 s at the kill | 140 s |
| One of six drained, the first 120 s | 8% to 11% | 60 to 420 ms, and 62 to 160 before | 0 | 0.3 s | |
| A seventh added on starved cores, the first 120 s | 6% to 10% | 44 to 103 ms, and 43 to 77 before | 0 | 0.4 s | |

Those 429s came in one stall of 1.3 s, as terms were counted again and G1's refinement thread took up to a third of three cores. In one run with
`-XX:-G1UseConcRefinement`, the two later counts passed unnoticed, but 2,338 searches were refused as the rebuild began. The flag is not set.

Not built: a move still indexes its listing again on all three members, though on one or two only the role changes.
Those are about a third of the listings that such a rebuild indexes.
