# Fitting the simulator to 48 machines

**Problem.** On 48 virtual machines of two cores, p99 passed 100 ms at 6,000 searches a second, with the machines a third busy. With `--uneven` the simulator's p99 at 14,000 was close, but its servers used 1.2 cores for the real 0.86.
Its machines had no slow spells, and a frame could not use a second thread. So no change to hedging or threads could be judged on one machine.

## What the traces say

A probe sent each machine a fixed piece of work every 5 ms for 30 s, with its thread 0, 30 and 50% busy. The figures are each reply's excess over its frame's median.

| In the traces | In `--traced` |
|---|---|
| 46 machines took 0.7 to 1.4 times the median. One took 1.7 times, and one 2.1 to 3.0 | A deviation of 13%, and one each in 48 at 1.7 and 3 |
| On idle machines the excess was 6.4 ms at p99, 14.6 at p99.9 and 26 at p99.99. Some stalled 20 times as often as others | Stalls of 4 ms every 100 ms, at rates whose logarithm has a deviation of 0.7 |
| Half-busy machines fell 100 to 300 ms behind for a second or two | Spells of 0.4 s every 20 s, three times as slow |
| The quickest round trips took 2 ms | 0.9 ms each way |

The spells are more frequent than the probe's, and every machine also pauses for 16 ms every 2 s. Both are fitted to the searches' table, and stand for folds, the compiler and the collector. A plan costs 22 µs.

## The fit

`--traced` has since been [fitted to a later run](how-many-machines.md#the-fit-to-48-machines).

Cells are p50 / p99 in ms. Both sides have one run of each rate: 20 s on machines, and 2 to 6 s simulated. The simulated servers split frames as `7f43c631` did. The six routers are a guess.

| Searches/s | Machines | Simulator | p99 is off by | A server's cores: machines; simulator |
|--:|---|---|--:|---|
| 500 | 34 / 86 | 33 / 71 | -17% | 0.38; 0.32 |
| 2,000 | 32 / 70 | 34 / 68 | -3% | 0.44; 0.43 |
| 4,000 | 37 / 94 | 35 / 87 | -7% | |
| 6,000 | 43 / 106 | 41 / 100 | -6% | 0.59; 0.59 |
| 8,000 | 91 / 199 | 44 / 126 | **-37%** | |
| 11,000 | 73 / 262 | 65 / 154 | **-41%** | |
| 14,000 | 73 / 184 | 93 / 350 | **+90%** | 0.86; 0.82 |
| 18,000 | 93 / 342 | 77 / 285 | -17% | 1.00; 0.93 |
| 24,000 | 1,212 / 1,748 | 77 / 226 | **-87%** | 1.09; 1.09 |

Five rates of nine are within 20%. From 8,000 to 14,000 a step's p99 is set by its worst spell, and the machines' own figures are not in order. The geometric mean of those three is 212 ms on machines and 189 simulated.
**The collapse at 24,000 was not reproduced** in 4 s, although the relay's figures are close: a median server of 14 / 35 ms against 15 / 45. So trust the simulator least near the peak.

| Tried, p99 at 8,000; 14,000; 18,000 | Result |
|---|---|
| The traces' figures alone: spells of 0.8 s every 50 s at 2.2 times, and a plan of 20 µs | 68; 83; 203 |
| No more spells, but pauses of 20 ms | 108; 98; 121 |
| Spells of 1 s every 30 s at 3 times | 84; 705; 725 |
| A deviation of 22% in speed | 289; 725; 942 |
| Spells of 0.3 s every 10 s at 4 times | 209; 500; 561, but 252 at 4,000 |

## What it then said

These have trios, all threads on the oldest frame, early hedges, and 20 writes a second for each server. Steps are of 1 to 6 s, so none shows a rate holding.

| Cluster | Searches/s | p50 / p99 ms |
|---|--:|---|
| 48 servers of two cores, with frames routed by forecast, two seeds | 2,000 | 29 / 63; 30 / 58 |
| The same, the first 4 s | 20,000 | 67 / 175; 82 / 289 |
| The same, the next 4 s | 20,000 | 45 / 96; 60 / 139 |
| 144 of four cores, and 15 routers of eight, in two seconds | 30,000 | 56 / 688; 60 / 1,311 |
| The same, in the second in which two servers die | 30,000 | 58 / 1,819, and 2,002 refused |
| 2,000 of four cores, and 210 routers of eight, still with the rota | 8,000 | 89 / 229 |
| The same, in the next second | 30,000 | 264 / 725, and only 9,909 answered |

On 144 and 2,000 servers the tail is between routers, not on the servers. One router of the 15 is three times as slow. It gets an equal part of the clients, and is short of cores even at 10,000 a second.
On 2,000 at 8,000 a second, the roots sent 505,000 requests a second, and a search in the tail spent 145 ms travelling and 4 on a server.
That run filled 18 GB, and took 9 minutes to start and over 20 for its second at 30,000. It was stopped before 20 servers were to die.

## A run that did not repeat

With assertions on, `Extents` looks up native addresses, which differ between runs, and its steps were charged. Five steps at a server's start were enough to change a run. It is no longer metered.
