# Moving no listing for a word that is high by chance

**Problem.** Near the peak, searches paused for up to 2 s, several times a minute. Steps of 15 s [had hidden how often](cost-of-the-bug-fixes.md#the-peak-and-the-load).
A profile showed every leader analysing its stored listings at once. A run of near-copies makes risers of a hundred rare words. At a mean of 32, chance alone often puts one at 1.26x,
and that counted as pressing, so the search for listings to move did not yield. It came with the fix for [a trending word](bugs/trending-word-piles-up.md).

| Change | Does |
|---|---|
| A | A riser moves only once a server has had four standard deviations more of it than the mean |
| B | A riser that is far below its cap is never pressing, and is read at a sixteenth of a core |

## Measured

Six servers with 500,000 listings shared 8 cores with a router, at 16,000 searches and 50 writes a second, seed 6211. Builds took turns on an idle 32-core AMD EPYC machine. Each step lasted 60 s. No answer was wrong.

| Workload | Build | p99 ms, by run |
|---|---|---|
| `job`, two steps a run | Neither | 393, 597; 315, 424; 383, 406 |
| | A and B | 34, 23; 35, 21; 71, 22 |
| `drift`, one step a run | A | 33; 29; 32 |
| | A and B | 42; 39; 30 |

So A is the whole gain here, and **B gained nothing by itself**. That test was a poor one for B: at 50 writes a second the word reached a mean of only 6, and never became a riser.
An earlier trial of B alone, in one run, had a p99 of 106 to 139 ms against 1.6 to 1.9 s.

**We kept A, and took B out again.** With B, the hollowed server of the earlier bug ended at 1.16x to 1.20x in six runs, but at 1.78x in a seventh, on a crowded machine. The word was over A's threshold then, so it was wanted, and was moved too slowly.
B rests fifteen times as long as a read took, which makes it the likely cause, but that run was not repeated. A alone ended at 1.14x to 1.27x in five runs.

## The price

An untracked word may sit four deviations high: 1.7x at a mean of 32, and 1.4x at 100. With 60,000 listings and `drift` at 600 writes a second, in one run, the word was at 1.48x of a mean of 32,
at 1.19x when it became tracked at a mean of 61, and at most 1.21x from then on. That run had B too.

## Left

A word that really is hot still started the same reading of the store, until its listings [came from the postings](moves-from-postings.md). Pacing the reading by the machine's idle time was tried, and failed: it left a worst second of 549 ms.
