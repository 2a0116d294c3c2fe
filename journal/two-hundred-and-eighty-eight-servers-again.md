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
