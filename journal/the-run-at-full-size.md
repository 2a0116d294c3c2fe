# The run at full size

## The rehearsal

**The question, written before it.** Do the scripts get through every step, and how long does each take: the load, the rates, herding, drift, a loss until three copies are back, the closing of the records, and the checks of totals and facets?
The last large run spent its time on the load, and closed no record. Each machine names its own host, and destroying one has no local likeness, so one machine cannot say. 18 servers are enough to lose two of one zone.

**The answer.** They did, in 14 minutes. Three copies were back after 330 s. The second index, which was there only to be checked exactly, showed a bug that we fixed before the run.

## The run

**The questions, written before it.** On 288 servers that take 40,000 writes a second, with timed edits:

1. What is the highest rate of searches with p99 under 100 ms, or the p99 at 2,000 a second if none holds? Where does the time go?
2. Does every tracked word stay within 1.3x in the real indexes, through herding, a word in 3% of new listings, and the loss of 20 servers of one zone until three copies are back?
3. Are totals and facets right, and do the clients' records keep every promise?

A search's time is that of its slowest server, and a bulk of 200 gives each of 288 servers less than one write, so 48 servers cannot answer these.
We can have about 1,100 cores for 45 minutes. Loading 400M listings would take nearly all of that. So each server holds 200,000, as each of the goal's 2,000 does, which makes 57.6M.

### The answers

1. **No rate had p99 under 100 ms.** At 2,000 searches a second p50 was 75 ms and p99 150, or 580 while the clients also used one router that had two thirds of its CPU stolen. With no writes at all, p99 was 107 to 114. At most 20,600 a second were answered. Write p99 was 1 to 6 s, and 23 s in drift.
2. **Every word stayed within 1.3x.** Three copies were back 272 s after the loss.
3. **No answer that was checked was wrong,** and all three records closed with every promise kept.

The rehearsal showed [a small index's endless moves](bugs/small-index-moves-without-end.md). The run showed [half a second's hold in a rebuild](bugs/pairs-hold-searches-in-a-rebuild.md), [writes that back up behind a busy id](bugs/full-leader-backs-up-a-busy-id.md), and [searches refused at a tenth of the peak](bugs/searches-are-refused-far-below-the-peak.md).

### Method

Commit `84fc25bc`, `bin/scale` with `per_machine=1 listings=200000 words=400 seed=1076 brief=0 flat=0 bulks=5 bulk=8640`, TLS, and heaps of 6 GiB on the routers. Each figure is from this one run, and 0.3.0 was not run beside it.
There were 288 virtual machines of three cores and 12 GiB for the servers, 30 of four cores for the routers, 20 for the clients, three for the coordinators and one for the exact checks. We held them for 36 minutes, which is 640 core-hours. The rehearsal took 35.
Hosts took a mean of 4 to 8% of a server's CPU, and at any time over 30% of 6 to 26 servers'. Traffic went through tunnels that use the same cores.

Each client sent ten bulks of 200 a second, so a bulk gave a group less than one write. A fifth of the edits went to 100 listings.
**We took the stolen router off the clients' lists** after the step at 30,000. From herding on, a second index of 100,000 listings took 100 writes and 20 searches a second, and three clients of `verify` ran.

### Every step

| Searches/s | Writes | Seconds | p50 / p99 ms | Refused | Bulks' p50 / p99 ms | Servers' cores busy, of 864 |
|--:|---|--:|--:|--:|--:|--:|
| 2,000 | 40,000 | 40 | 77 / 580 | 0 | 448 / 1,492 | 360 |
| 4,000 | 40,000 | 40 | 85 / 348 | 0 | 422 / 958 | 380 |
| 8,000 | 40,000 | 40 | 114 / 694 | 0 | 488 / 1,575 | 444 |
| 2,000 | None | 20 | 50 / 114 | 0 | | 117 |
| 8,000 | None | 20 | 57 / 107 | 0 | | 200 |
| 500 | 40,000 | 20 | 69 / 142 | 0 | 557 / 1,895 | 349 |
| 16,000 | 40,000 | 20 | 192 / 713 | 0.3% | 771 / 3,682 | 557 |
| 30,000 | 40,000 | 20 | 275 / 866 | 31% | 844 / 3,949 | 609 |
| 2,000 | 40,000, without the stolen router | 40 | 75 / 150 | 0 | 837 / 5,865 | 369 |
| 4,000 | The same | 40 | 84 / 173 | 0 | 691 / 3,006 | 387 |
| 2,000 | Herding | 60 | 74 / 152 | 0 | 564 / 1,875 | 382 |
| 2,000 | Drift | 210 | 78 / 179 | 311 | 623 / 23,331 | 362 |
| 2,000 | 40,000, through the loss | 420 | 104 / 658 | 739 | 607 / 4,592 | 396, of 804 |

In the first three steps, the stolen router's slowest 1% took 0.4 to 2 s, and the other 29 routers' took 0.1 to 0.4. It had 3% of the searches, so it alone set their p99.

### Where the time goes

| Phase | Took | The limit | Half; 90%; the last | Computing, sending, disk, stolen, idle | What was waited for | Why the last were last |
|---|---|---|---|---|---|---|
| Start | 13 s | 4 s, the median machine's | 4; 7; 13 s, of 321 machines | Shorter than the meter can show | Every server's joining | Three of the last four were routers. We did not look further. |
| Load of 57.6M | 337 s | 74 s | 330; 337; 337 s, of 20 clients | 38, 17, 1, 5, 38% | Room under the caps at first: the first tenth took 106 s. Then turns at the leaders. | Every bulk needs every server, so all end together. The fullest was at 95%, with 36% stolen. |
| Searches at 2,000 a second | | 15 ms | Typical 75 ms; the slowest 1%, 150 | 25, 18, 1, 7, 49% | Travel and ticks | No server was last in over 15%. The five that were most often had 7 to 27% stolen. |
| At 30,000 | 20,600 answered a second | 36,000 | 275; 866 | 53, 18, 0, 5, 24% | Servers' queues, and covers | One server was last in 23%, with little stolen. We did not find why. |
| Bulks of 200, at 2,000 searches | 40,000 writes a second | 20 ms | 837; 5,865 | As that step | The slowest of some 150 leaders | Leaders that were full or stolen from, and their busy ids |
| The loss | 272 s to three copies, and 515 to green | 60 s of grace, and about 20 of copying | Of the 240 groups: 127; 200; 272 s | 30, 19, 1, 5, 45% | The copies' budget, which gives way to searches | Not traced |

- **The load.** A listing costs 1.05 ms of CPU on large servers, and 820 cores were not stolen. Here it cost 2.8 ms, and the load took 4.6 times the limit.
- **The rate.** A search cost 13.4 ms over all servers, and the writes and the rest took 335 of those cores.
- **A search's time.** Five round trips of 3 ms. The typical one took five times that.
- **A write's time** is an estimate, from five such trips and a sync. It cost the servers 6.1 ms of CPU, against 4.4 on 48 servers.
- **The copies' time** is an estimate too, from 12M listings at the load's least cost.

| A search's ms, as the 29 routers saw it | All | Ticks | Travel | Before a cover or spare | Waiting for edits | Queue and cores | Searching | Fetching and the rest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 2,000 a second, no writes: typical | 47 | 12 | **21** | 5 | 0 | 2 | 1 | 7 |
| The slowest 1% | 97 | 18 | **44** | 22 | 0 | 1 | 1 | 11 |
| 2,000, with writes: typical | 71 | 13 | **27** | 13 | 2 | 5 | 1 | 10 |
| The slowest 1% | 144 | 17 | **46** | 39 | 9 | 12 | 1 | 20 |
| 30,000: typical | 257 | 26 | 68 | 35 | 4 | **93** | 4 | 27 |
| The slowest 1% | 557 | 55 | 87 | **237** | 1 | 129 | 3 | 45 |
| 2,000, through the loss: typical | 104 | 17 | **37** | 24 | 3 | 10 | 1 | 12 |
| The slowest 1% | 553 | 46 | 125 | 82 | **252** | 19 | 1 | 28 |

### The promises

| | Measured |
|---|---|
| Every answer | `bench` found none of 3.1M answers wrong, stale or partial, and no probe missed a write. |
| Totals and facets of the 57.6M | Before the writes, 60 searches were checked exactly against the whole corpus. After them, two searches' totals, three facets and a sum equalled those of a scroll of their matches, 18,536 and 21,520. Two more had too many matches for that check. |
| Totals and facets under writes | A part of `bench` cannot check them. So 2,998 searches of the second index were checked exactly, through herding, drift and the loss. None was wrong. |
| `verify` | Three records of 13 minutes closed, with 33,262 acknowledged writes and 60,980 searches, of which 43 failed. Every promise held. |
| The balance report | The worst word peaked at 1.29x, in the second index. The large one ended at 1.06x. |
| The real indexes | Five to ten words were counted on every server at four times. The trending word was at 1.07x after drift, 1.29x in the rebuild and 1.27x at the end, with a mean of 273. No other passed 1.11x. |
| The loss | 739 searches got a 429, all within 3 s, and the slowest took 4.9 s. 251 tries of writes got a 503, and the slowest bulk took 10 s. No answer was partial. |

### What stands in the way

Waiting for edits is no longer in the way: 2 ms of the typical search, where 0.3.0's run had 41 and 84 more before a cover. That run had seven times the listings and other machines, so the two are only roughly alike.

| In the way | The measurement | What could be done |
|---|---|---|
| Travel and ticks | 33 ms of the typical search with no writes, and 62 of the slowest 1%. That alone is most of the 100 ms. | A network without tunnels, on which a router would not spend three times as long sending as computing. Fewer, larger servers. |
| One router that is stolen from | It took p99 from 150 ms to 580. Nothing covers for the router that a client chose. | Routers on dedicated machines, or a balancer that prefers quick ones |
| The time before a cover | 39 ms of the slowest 1%, with half of the cores idle | Rest a server for as long as it is stolen from. |
| A bulk waits for the slowest of its leaders | With 288 servers one is always slow, so the typical bulk takes 0.4 to 0.8 s. | Move leads off a slow server. |
| A write's CPU | 6.1 ms, so the writes take 28% of the cores | Larger bulks |
