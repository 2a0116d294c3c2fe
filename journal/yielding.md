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
| Low thread priority | Moves share the log and the indexer with writes. Linux also shares cores by session or container first, so it would not help a neighbour. Rejected by reasoning. |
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
