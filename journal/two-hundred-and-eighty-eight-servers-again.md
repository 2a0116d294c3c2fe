# 288 servers again

**The question, written before the run.** [The first run](two-hundred-and-eighty-eight-servers.md) could not load, collapsed at 5,760 writes a second and in overload, and evicted healthy servers.
Since then admission, the balance gate, the relays and the kernel have been replaced. Are the collapses gone? One machine cannot say: it holds 45 real servers at most, and the
simulator has no compiler, collector or uneven machines. The size is that of the first run, so that the two compare.

| The simulator's forecast, at 20 µs a search | |
|---|---|
| A first load's first 6 s, listings/s | 29,000 to 35,000 stored with two-choice; 47,000 to 50,000 with hashing |
| 2,000 searches a second, p50 / p99 ms | 32 / 77 |
| 8,000 with 5,760 writes | All answered; 41 to 49 / 75 to 113. Write p99 107 |
| The most searches a second, without writes | About 15,000 |
| Healthy servers evicted | None |

Last time the simulator was 20 to 35 ms too quick, so we expect a p99 of 110 to 150 ms at 8,000.

**The answer: no.** Steady writes and overload no longer bring the servers down. But a first load still crawls, no rate had a p99 under 100 ms, and 19 routers ran out of memory.

## Method

Commit `81cc8b18`, `bin/scale` with `per_machine=4 listings=50000 words=400 flat=0 brief=0 seed=4102`, and TLS. There were 72 virtual machines of 4 cores for the servers, 50 of 2 for a router and a part of `bench`
each, and three coordinators, for 20 minutes. A busy server gets about two thirds of its core. Each row is one run.

Beforehand, 24 servers and 6 routers on 32 cores loaded 480,000 listings at 9,374 and 9,756 a second, against hashing's 11,327, 15,901 and 14,215, and then held 4,000 searches a second.
A third two-choice run loaded too, but `bench` gave up at five 429s in a row from the cold cluster.

## Loading

| Placement | `ed300521` | Now |
|---|---|---|
| Two-choice | 72,000 listings in 190 s, and the loaders gave up | **250,000 in 135 s, with 140,000 moves.** No loader had given up when we stopped it. See [the bug](bugs/first-load-crawls.md). |
| Hashing, 14.4M listings | 38,204 a second; 265 proposals to evict healthy servers | 48,995 a second; 5 proposals |

Two of 17 readings of balance in the two-choice load were 1.305 and 1.311 on green: 46 against a mean of 35.2, and 43 against 32.8. They were probably real: moved listings were counted twice, which had words excused.

As before, the rest used the hashed load, with its servers restarted as two-choice. They were green after about a minute, and 40,000 moves took the worst word from 1.22x to 1.15x, where it stayed.

## Searches

The steps began 85 s after green. Parts of `bench` started up to 40 s apart, and a part ended when its router died, so these are the sums and medians of the parts that finished a step. They flatter the cluster.

| Planned searches; writes a second | Parts | Of their searches, answered | p50 ms | The median part's p99 | Write p99 | A server's cores | `ed300521` |
|---|--:|--:|--:|--:|--:|--:|---|
| 2,000; 45 | 50 | All but 110 | 74 | 215 | 983 | 0.32 | p50 / p99 70 / 140 |
| 4,000; 45 | 49 | All but 336 | 133 | 313 | 647 | 0.39 | 149 / 287 |
| 8,000; 45 | 45 | 53% | 169 | 591 | 5,140 | 0.38 | 80%, at 1,344 / 4,362 |
| 16,000; 45 | 45 | 37% | 151 | 445 | 985 | 0.37 | 11%, at 10 s |
| 2,000; 5,760 | 31 | 71% | 421 | 2,896 | 20,103 | 0.41 | Stuck for four minutes |
| 4,000; 5,760 | 31 | 94% | 148 | 382 | 334 | 0.42 | |
| 8,000; 5,760 | 31 | 75% | 143 | 388 | 368 | 0.45 | |

The rest got 429s, but for 462 that timed out in the fifth row, while most of the routers were dying. With 31 parts, the last two rows had about 3,600 writes a second, so **5,760 was never held**.
Of 902,000 searches, none was wrong or stale, and 22 named a missing server. No healthy server was proposed for eviction.
`verify` ran beside them, but we gave the machines back before it had closed its record, so **that record was never checked**.

## What it showed

| Finding | Evidence |
|---|---|
| [Routers ran out of memory](bugs/routers-run-out-of-memory.md) | 19 of 50, from the first overloaded step on. |
| One slow machine sets the tail, and probably the credit | Its servers answered last in 49% of the 15,494 logged slow searches; the next machine's in 4%. Half of the searches were refused while the mean machine used 2 of its 4 cores. Relays stop covering slow servers once 70% of the credit is in use. |
| A server still gets far more than 100 frames a second, by the look of it | On one machine, a search thread was scheduled 250 times a second and a network thread 500 to 600. The network thread took 0.12 to 0.13 of a core, against searching's 0.13 to 0.19. The kernel was under half of the search thread. |
| Compilers took 0.05 to 0.08 of a core, three to five minutes after the restart | In the crawling load they took 0.14 to 0.24. |

**The forecast was wrong by a factor of three,** in both rate and p99. Its machines are all alike, it has no facets, and its first load ran for 6 s, just short of where the crawl begins.
Before the next run it needs uneven machines and glossaries, and `bench`'s parts must start on time.
