# How many machines

**The question.** What does it take to meet all the targets at once: 2,000 servers of 200,000 listings, 40,000 writes and 30,000 searches a second, and p99 under 100 ms?
We could not borrow that many cores. So we fitted [the scale simulator](../docs/scale-simulator.md) to one run, checked it against another, and asked it. That gave 300 machines of 32 cores, with no margin. [A second forecast](#a-second-forecast-with-large-servers), after two more runs, is the one in [the manual](../docs/scale.md#a-forecast).

Each simulated figure is one run of seed 1, over 1 to 3 s, so 20 ms of a p99 is noise. The measured steps lasted 10 s or more.

## The fit

[The run for rate](the-run-for-rate.md) had 288 servers and 5,760 writes a second. Each cell is measured, then simulated at `3b92c65a`:

```sh
bin/scale-sim --uneven --per-machine 2 --cores 2 --router-cores 3 --listings 20000 --writes 5760 --searches 500,500,2000,2000 --seconds 1,2,1,2
```

| Searches a second | Answered | p50 ms | p99 ms | A server's cores | A router's |
|---|--:|--:|--:|--:|--:|
| 500 | All | 55; 60 | 115; 116 | 0.38; 0.39 | 0.28; 0.26 |
| 2,000 | All | 59; 61 | 130; 110 | 0.47; 0.46 | 0.45; 0.37 |
| 6,000, measured twice | All | 80 and 92; 78 | 175 and 469; 128 | 0.64 and 0.77; 0.74 | 0.52 and 0.62; 0.47 |
| 10,000 | All | 141; 133 | 375; 259 | 0.96; 0.88 | 0.74; 0.48 |
| 18,000 | 16,624; 17,597 | 466; 285 | 993; 938 | 1.19; 1.25 | 0.76; 0.55 |

A server's CPU fits within 10%, and so does the median up to 10,000 a second. Under load, p99 and the routers' CPU are about a third too low.
Write p99 does not fit: it was 0.6 to 10 s, and is simulated as under 0.2 s. The simulated build is a few hours newer than the measured one.

Five figures of `--uneven` changed, so earlier journal entries do not repeat with it.

| Cost | Was | Is | Fitted to |
|---|--:|--:|---|
| `SEARCH`, µs | 20 | 36 | The servers' CPU, which rose by about 52 µs a search |
| `TUNNEL_PACKET`, µs | 25 | 50 | The CPU that machines used outside their nodes |
| `STALL_GAP`, ms | 2,000 | 400 | The median at 10,000 a second. It was 57 ms with the old gap and tunnel, and 212 with a gap of 200. |
| `SLOW_MACHINE_STALLS` | 10 | 6 | Chosen with that gap |
| `TUNNEL_THREADS` | 1 | 3 | The check below |

## The check

**The first fit failed it.** It matched the table above as well, but gave a median of a second for [the run for width](the-run-for-width.md) at 500 searches a second, against a measured 140 ms.
Its tunnel had one thread. The real machines used over a core outside their nodes, so it now has three, and the table below is no longer an independent check.

It simulates a quarter of that cluster, with a quarter of the writes: `--uneven --servers 500 --routers 11 --router-cores 4 --per-machine 20 --cores 0.4 --listings 1000`.

| Searches; writes a second | Answered | p50 ms | p99 ms | A server's cores |
|---|--:|--:|--:|--:|
| 500; 2,000 | All | 140; 88 | 411; 324 | 0.19; 0.10 |
| 2,000; 2,000 | All; 1,802 | 534; 381 | 1,331; 901 | |
| 4,000; 2,000 | 3,460; 1,986 | 772; 1,671 | 1,707; 1,810 | |
| 100; 10,000 | All | 252; 117 | 487; 220 | 0.23; 0.15 |

So on cold, crowded machines it is right only to about a factor of two. In the last row it acknowledged 70% of the writes, and the machines all of them.
It has no compiler and no handshakes, and showed neither the load's failure nor the first searches' timeouts.

## The forecast

All rows offer 30,000 searches a second, on machines with no tunnel and none that is unusually slow. They use one of two sets of costs:

- *Borrowed* cores are those of the fit: `--uneven --cost MACHINES_PER_SLOW=0 --cost STALL_GAP=2000000 --cost TUNNEL_THREADS=1`.
- *Dedicated* cores are `--cost SEARCH=28 --cost STOLEN=0 --cost SPEED_SPREAD_PERCENT=5`. A server then spends 47 µs a search, writes included, which is what [one machine measures](../docs/performance.md).

Both add `--cost TUNNEL_PACKET=0 --cost TUNNEL_KB=0`. A round trip still takes 3 ms, and each machine stops for 10 ms every 2 s.

| Cores | Servers x cores | Routers x cores | Writes a second for each server | Answered | p50 / p99 ms | A server's cores |
|---|---|---|--:|--:|--:|--:|
| Borrowed | 96 x 2 | 50 x 4 | 20 | 21,857 | 262 / 471 | 1.55 |
| Borrowed | 96 x 3 | 50 x 4 | 20 | All | 65 / 103 | 2.02 |
| Borrowed | 96 x 4 | 50 x 4 | 20 | All | 57 / 91 | 1.98 |
| Borrowed | 2,000 x 4 | 210 x 4 | 0 | All | 94 / 141 | 1.51 |
| Borrowed | 2,000 x 4 | 210 x 8 | 0 | All | 79 / 114 | 1.46 |
| Dedicated | 96 x 2 | 50 x 4 | 20 | All | 48 / 94 | 1.42 |
| Dedicated | 2,000 x 2 | 210 x 8 | 0 | All | 69 / 97 | 1.00 |
| Dedicated | 2,000 x 4 | 210 x 8 | 0 | All | 67 / 95 | 1.03 |

No row has both the width and the writes. Writes behave as on a full index only with some 20,000 listings a server, and 2,000 such servers did not fit the simulator's heap.
Width adds about 20 ms to the median, and writes add 0.4 to 0.5 of a core. So two dedicated cores should answer 30,000 a second and miss the p99, and four should be at its edge.

With 210 routers each relay has 12 servers. A root then asks 167 relays, and with four cores its two network threads were 95% busy. Fewer routers were not tried at this rate.

## Found on the way

| Finding | Change |
|---|---|
| [2,000 servers were never laid out](bugs/layout-outlasts-the-lead.md) | The simulator now charges for founding |
| After a loss, finding the mainland was a third of the simulator's own time. Every server reads every group for each version that changes one. | It makes fewer look-ups, but still reads every group. |
| A router's first 4,000 TLS handshakes took 7.5 s of a real core, and 160 kB each. A first bulk starts them together, and Netty's limit was 10 s. | The limit is 30 s. |
| Among 288 idle servers, the busiest had 256 to 288 messages a second over six seeds, from the map's watchers and a branch of the bank. | Half as many watch each server, which gives 246 to 252, and one more level. |

## A second forecast, with large servers

**The answer is 160 machines of 32 cores, with a third to spare in rate, but only if their indexes keep up.** Cells are p50 / p99 in ms. Simulated steps last 2 to 4 s, so they miss the rare spells that a real minute has.
To fit the heap, routers' caches of hits were cut to 2 MB in the large runs, and the answers that each server keeps for spares to 300 kB or less.

### The fit to 48 machines

The simulated routing was that of [the run](forty-eight-machines-hedged.md), and the command is the manual's.

| Searches a second | Machines | The old `--traced` | The new: seeds 1, 2, 3 | Their median is off by | A server's cores: machines; simulator |
|--:|---|---|---|---|---|
| 2,000 | 27 / 53 | 32 / 56 | 28 / 47; 32 / 56; 31 / 58 | +15% / +6% | 0.4; 0.42 |
| 8,000 | 40 / 93, over five minutes | 43 / 100 | 36 / 65; 44 / 177; 41 / 103 | +3% / +11% | 0.7; 0.72 |
| 14,000 | 75 / 211, the median of three | 47 / 89 | 53 / 155; 58 / 184; 55 / 176 | -27% / -17% | 1.0; 1.00 |
| 20,000 | 104 / 362 | 56 / 169 | 74 / 270; 91 / 207; 100 / 270 | -13% / -25% | 1.2; 1.23 |

This is the eighth set of costs that we tried, so it is a fit and no check. The tail now comes from machines that are lastingly slow, and less from deep spells. Earlier entries do not repeat with it.

| Cost | Was | Is |
|---|--:|--:|
| `SPEED_SPREAD_PERCENT` | 13 | 22 |
| `SPELL_TIMES`; `SPELL_GAP`, s | 3; 20 | 2; 8 |
| `SEARCH`; `TUNNEL_KB`, µs | 22; 2 | 26; 3 |
| `PAUSE`; `WIRE`, ms | 16; 0.9 | 8; 0.5 |

### The fit to 400M listings

**The simulator did not foresee [that run](four-hundred-million.md).** Without the writes or stolen time, it had forecast about 60 / 95 at 8,000 a second and a peak of 19,000. The machines gave 253 / 700 at 2,000, and 8,700.
Stalls that take about 12% of the mean machine's time gave 70 / 157 to 142 / 446 on a third of the cluster, with under 10 ms before a cover in a relay's mean frame. The stand-in index never lagged, and the real ones did, for up to 3 s. So it now has `INDEX_PAUSE`.

```sh
bin/scale-sim --traced --servers 288 --per-machine 1 --cores 5 --routers 30 --router-cores 5 --listings 5000 --writes 40000 \
  --cost SEARCH=160 --cost FRAME=500 --cost COVER_PERCENT=17 --cost COVERED_SHARE_PERCENT=3 --cost HTTP_SEARCH=50 \
  --cost SPEED_SPREAD_PERCENT=12 --cost MACHINES_PER_SLOW=0 --cost STALL=7000 --cost STALL_GAP=75000 --cost STALL_SPREAD_PERCENT=80 \
  --cost TUNNEL_PACKET=90 --cost DISK_BATCH=200 --cost INDEX_PAUSE=130000 --searches 2000,2000,6000,12000 --seconds 1,2
```

Each cell is measured, then simulated once. The real parts are of the typical search, and the simulated ones of the mean frame.

| Searches a second | Answered | p50 | p99 | Before a cover | Travel | Edits | A server machine's cores |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2,000 | All | 253; 204 | 700; 1,237 | 84; 100 | 51; 65 | 41; 24 | 2.0; 2.2 |
| 6,000 | 5,679; 4,755 | 464; 319 | 1,220; 954 | 172; 127 | 113; 112 | 47; 9 | 2.7; 3.2 |
| 12,000 | 7,530; 5,093 | 591; 799 | 2,002; 1,417 | 194; 300 | 150; 166 | 45; 2 | 3.0; 3.5 |

Latency and rate fit within a factor of two. The wait for edits does not, and nor do the writes: the simulated cluster took only 20,000 to 36,000 a second, where the real one took all.
The pause, of 130 ms every 2 s on every server, is a guess from four sizes that we tried. On a third of the cluster, 100 ms gave 116 / 389 and 250 ms gave 332 / 1,073. The real lag was less even: 22 servers caused all of one step's logged slow commits.
Of those 259 commits, 167 waited for a machine with a quarter or more stolen, but **75 for one with under 15%**. So stolen time is not the whole cause, and we have not found the rest.

### The forecast

A search cost the run's servers 0.2 ms for 1.39M listings, so 30,000 a second take 1,730 cores however the listings are divided. Small servers add frames, compilers and [dearer covers](groups-of-slow-servers.md) to that, and more machines to wait for.
All rows have 40,000 writes a second, no tunnels, and servers of 32 cores. *Even* adds `--cost SPEED_SPREAD_PERCENT=8 --cost MACHINES_PER_SLOW=0 --cost SPELL=0` to the manual's command, and keeps its stalls.

| Servers | Machines are | Searches a second | p50 / p99 | Write p99 | A server's cores: mean; most |
|--:|---|--:|---|--:|---|
| 144 | Even | 30,000 | **50 / 76** | 109 | 14.4; 17.6 |
| 144 | Even | 40,000 | 53 / 81 | 238 | 18.4; 22.0 |
| 144 | As the 48 were | 30,000 | 61 / 101 | 184 | 16.0; 23.7 |
| 144 | The same, in the 2 s after two are cut off | 30,000 | 65 / 110 | Nearly all still waited for the eviction | 16.5; 23.6 |
| 144 | Even, with `INDEX_PAUSE=130000` | 30,000 | **65 / 166** | 827 | 15.3; 18.0 |
| 96, with a search a third cheaper than measured | Even | 30,000 | 50 / 79 | 154 | 14.5; 17.4 |

The busiest single threads, a server's network and its reads, are about half busy. So 96 servers may do, at about 20 cores each, but that was not run at the measured cost.
The simulator has no memory bandwidth, and 32 cores that search one index may well be short of it. That and the index's lag are what one such machine should measure first.
