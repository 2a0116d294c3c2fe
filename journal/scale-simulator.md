# A simulator that charges for control

[On 288 servers](two-hundred-and-eighty-eight-servers.md) the cluster failed in four ways, and no simulator had shown any of them. In the fault simulator work takes no time.
`simulate` took a free census in every round. [The forecast](forecast.md) had no admission, hits, leases or writes, and gave 89 ms where 287 was measured.
[The scale simulator](../docs/scale-simulator.md) replaces the forecast.

## How to know what work costs

| Option | Verdict |
|---|---|
| A cost for each type of message, over stub servers | A prototype matched search latencies. It had no leases or placement, and answered 5,936 a second in overload against a measured 1,822. Retrying every parked write sends no message, so it would have been free. |
| Calls in the product that declare their cost | Not built. They charge only for what somebody foresaw, which was the fault. |
| Each task's real CPU time | Not built. A seed would not repeat, and CI would depend on its machine. |
| Counting bytecode instructions, with the JDK's class-file API | Chosen. It takes one small class, repeats exactly, and charges new code with no change to the simulator. |

The price is speed: when 288 cores are busy with control, one core has to do all that work. The runs below took 6 to 22 minutes each.

A thousand instructions were first put at 1 µs. That overcharged a warm load on six servers, which had been profiled by thread at `ed300521`:

| µs for each loaded listing | Replication loop | Word counts | Planning moves | Network | Disk | Deltas | Folds |
|---|---|---|---|---|---|---|---|
| The profile | 109 | 305 | 71 | 131 | 127 | 152 | 283 |
| Simulated at 1 µs | 372 | 688 | 395 | 233 | 253 | 203 | 158 |

So it is 0.5 µs, which still errs high, as virtual machines did. The same profile gave 91 µs at the router and 43 µs for an analysis, and 3.8% of a core for the disk at 20 writes a second.
The costs of packets, frames and searches are adapted from the prototype, which was fitted to the searches on 288 servers. No cost was changed after any of the four failures had been run at that size.

## Does it show the four failures?

Each cell is one run of seed 1, on 288 servers with 50 routers. *Before* is `ed300521`, with only the seams that hand in threads and word counts.
*After* has [admission by credit](admission-by-credit.md), and censuses that take no room away. It is `c142dd92` for searches, `79e92814` for the rebuild, and a build with `8ca786c3` for writes and the load.
Heartbeats did not yet have their own thread in any of these runs. Simulated runs last 8 to 26 s, where the measured ones took minutes.

| Searches offered | Measured: answered; p50 / p99 ms | Before | After |
|---|---|---|---|
| 500 | All; 46 / 87 | All; 26 / 52 | All; 26 / 52 |
| 2,000 | All; 70 / 140 | All; 69 / 301 | All; 54 / 264 |
| 4,000 | All; 149 / 287 | All; 96 / 166 | **3,200; 379 / 717**, in 2 s that met a census |
| 8,000 | 6,401; 1,344 / 4,362 | 3,339; 1,794 / 2,867 | 5,578; 109 / 175 |
| 16,000 | 1,822; 10 s | 2,339 to 3,160; p99 10 s | 5,175 to 5,330; 128 / 266 |
| Healthy servers, at 16,000 | 20 accused | 16 evicted in the first 3 s | None evicted |

| | Measured | Before | After |
|---|---|---|---|
| 1,500 writes a second: write p99; search p99 | 388 ms; 236 ms | 57 ms; 71 ms | 57 ms; 72 ms |
| 5,760, the same | 41 s; 6 s | After 8 s: 5.9 s; 6.8 s, and 55 acknowledged a second | 2.3 s **and rising**; 98 ms, and 5,737 a second |
| A first load | 380 listings a second, on full cores | No bulk done in 12 s, on full cores, and hardly a write to disk after 2 s | **Still stalls:** 14,400 listings in 2 s, then 970 a second for 6 s, and 4 healthy servers evicted |
| 20 servers lost: search p99 while covering | 0.8 to 2.2 s, then 240 to 450 ms | 900 ms | 465 ms, then 150 |
| The same, rebuilding | 1.5 to 10 s | 2 s, and 10 s within 12 s; under a quarter answered | **Still slow:** 5.2 s within 9 s, with 28% answered, the rest refused, and 36,000 moves a second |

It shows all four, and the same threads at fault. At 5,760 writes a second, planning moves takes 0.25 to 0.47 of each server's core, against a measured 0.23.

**What it gets wrong:**

- It is too quick under light load, by 20 ms at the median, and by far for 1,500 writes a second. It starts perfectly level, and the 4 s at that rate met no census.
  So these runs do not show at which rate between the two the collapse begins.
- It breaks too soon under searches: half the measured goodput at 8,000.
- Its rebuild is too harsh. By 26 s nearly every search timed out, and on machines only 18 did. The grace was 5 s and not 60, so covering had not settled.
- In the first load a server receives 2.3 to 5 MB a second, against a measured 10. It shows no `OutOfMemoryError`, since it has no heap to fill, and no eviction in those 12 s.
- A rebuild of this size was never run to its end.

## On 2,000 servers

With 50 routers and only 20 listings on each server, one second of each row took 3 minutes in all. The build is `ac6eb232`.

| | Mean server's messages a second: 48, 288, 2,000 servers | The busiest server's | p50 / p99 ms on 2,000 |
|---|---|---|---|
| Idle | 159, 199, 205 | 204, 278, 392 | |
| 500 searches a second | 1,386, 1,788, 1,617 | 1,542, 5,656, 11,884 | 56 / 125 |

With instructions charged from the very start, 2,000 servers were not laid out within two simulated minutes. We guess that choosing 24,000 members holds the coordinator's loop for longer than its lead lasts,
but did not prove it. Instructions are now free until the layout, so the simulator says nothing about a first start. Writes, loads and rebuilds have not been run at this size.

## What failed on the way

| Try | What happened |
|---|---|
| Starting from hashed listings, or with uneven totals | Placement began to move them at once, and 288 servers took four minutes to start. Every server now starts with the same texts. |
| Random hits | On small servers two owners returned the same id, and searches went ever deeper. |
| Trusting the seed | Unseeded ids changed messages' lengths, and HPPC's tables have a global seed for their order. Both are now seeded for each run, and `Set.copyOf` keeps its order. |

## `simulate` takes the real census

`simulate` must place 400M listings, so it stays a simulator of counts. Its model of the census is gone: the product's `CensusTaker` now polls, counts, deals and aims, over a tree of one node that answers for all servers.
That at once showed what the model had not in four seeds. In `employer` on 6 servers of 6,000, one seed of three took 12 s to delete the near-copies, against 4 s.
At other commits it [has not finished after 60 s](bugs/near-copy-deletes-stall.md). Once, four servers sat at a word's cap of 82 while one had 19, and nobody had credit.
`simulate` gives the root no counts by group, so it cannot excuse such a word as a real root would.
