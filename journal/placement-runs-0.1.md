# Placement's runs at the first release

These are the simulated and live runs of release 0.1.0, whose gate forecast other leaders' writes and whose floor rose in a fast
load. They are the baseline for [the one rule](one-rule-for-waiting.md), and the only runs so far on over 100 real servers.
The commands' options have changed since.

## Simulated

```
bin/evenkeel simulate --servers 2000 --listings 20000 --charts docs/charts [SCENARIO...]
```

This runs the product's rule, word list and move planner on counts alone, at 40,000 writes a second
on reports up to a second old. Listings have about 150 words, Zipf over 200,000, with 200 topics.
Copying and the coordinators are modelled, so its rebuild times are not measurements. At this size a
scenario takes 7 to 30 minutes on two cores, in a 7 GB heap. One seed was run.
`--no-waits` turns waiting off, and `--report-every` makes reports late.

Each cell is the worst tracked word's peak, with the seconds above 1.3x, at commit 15e4df3. The first row is from
before writes could wait.

| Scenario | Evenkeel | Moved | Hashing | Naive method |
|---|---|---|---|---|
| Steady, 200,000 listings a server (400M) | 1.043x (0) | 0 | 1.20x (0) | |
| Steady, 20,000 a server, as are all below | 1.14x (0) | 7,146 | 1.52x (all 66) | |
| Six 4 s bursts in which every write is a near-copy | 1.27x (0) | 55,982 | 1.50x (all 126) | Routers choose: 1.54x (120) |
| A rare word in 3% of new listings, steered in 2 s | 1.14x (0) | 7,132 | 1.50x (all 306) | Fixed word list: 1.29x (0) |
| The same by edits, steered in 2 s | 1.17x (0) | 10,011 | 1.50x (all 306) | Fixed word list: 1.31x (22) |
| 60% of listings expire | 1.25x (0) | 3,981,853 | 1.85x (all 606) | No moves: 1.67x (339) |
| Deletes hollow out a tenth of the servers | 1.18x (0) | 2,665,384 | 1.64x (all 86) | No moves: 1.24x (0) |
| 20 servers lost in one zone | 1.15x (0) | 399,107 | 1.56x (all 114) | Whole shares: 1.40x (44) |
| 20 servers lost at random | 1.15x (0) | 398,551 | 1.52x (all 114) | Whole shares: 1.36x (93) |
| 500 servers added, then drained | 1.43x (28, all while filling) | 18,409,092 | 1.93x (all 144) | |

In bursts, 3% of the writes wait, for up to 2 s. While servers are added and drained, 6% wait for up to 14 s: the
simulator treats every write as part of a bulk. Elsewhere under 0.1% wait.

The naive method does not fail in two rows: a rising word in new listings, and hollowing.

## On real processes

```
EVENKEEL_BRIEF=1 bin/evenkeel up --dir D --servers 108
live="bin/evenkeel simulate live --listings 2160000 --writes 2160 --searches 20"
$live load steady herding rising-by-edits hollowing rising
$live watch     # meanwhile kill servers, or run up with more
$live drain
$live expiry
```

For hashing, add `--placement hash` to `up`. For the naive method, give the servers
`EVENKEEL_JAVA_OPTS=-Devenkeel.placement.naive=true`, which makes them naive in every way at
once: no herding weight, no moves for balance, a fixed word list and whole shares.

Two clusters of 108 servers each ran on 24 cores of one machine, in under 70 GB, and were loaded with 20,000 listings
a server. **A** was at commit b169757. **B** was at 15e4df3, without huge pages, and grew to 27,000 a server in the
rising row. Once loaded, both tracked all 5,000 words. Each row is one run, at 2,160 writes a second unless it says otherwise.

Every other search asks for listings that no scenario touches, and its total, facets and hits are checked. **No answer
was wrong**, and only the random loss had incomplete ones. After a scenario, four words' counts are compared with every
server's index. One audit differed: after hollowing, for one word, while listings were still moving. At the next rest,
that word and 23 others agreed on every server. B's loss and addition had no audit of their own, and the two after them agreed.

### Balance

Each cell is the peak, with the seconds above 1.3x.

| Scenario | Cluster | Evenkeel | Moved | Hashing | Naive |
|---|---|---|---|---|---|
| Bulk load, in 170 s | A | **1.33x** (3) | | 1.76x (196) | 1.41x (8) |
| The same with the floor held at 32 | A | **1.52x** (44) | | 1.89x (247) | 3.53x (92) |
| Bulk load, in 262 s | B | 1.26x (0) | 8,293 | | |
| The same with the floor held at 32 | B | **1.43x** (22) | | | |
| Steady | A | 1.10x (0) | | 1.42x (all 47) | 1.10x (0) |
| Bursts | A | 1.25x (0) | 13,375 | 1.44x (all 81) | 1.37x (75) |
| Rising, steered within 2 s | B | 1.15x (0) | 642 | | |
| Rising by edits, steered within **7 s** | B | 1.16x (0) | 217 | | 1.49x (all 300) |
| Hollowing | B | 1.16x (0) | 141,208 | 1.53x (all 108) | 1.49x (all 108) |
| 60% expire, on 135 servers at 4,295 writes a second | B | 1.23x (0) | 356,286 | 1.91x (all 433) | 1.78x (all 289) |
| 20 killed in one zone | A | 1.10x (0) | 561,980 | 2.10x | 2.37x |
| 20 killed at random, until they restart | B | 1.12x (0) | 472,835 | 1.87x | 2.05x |
| 27 added | A | 1.43x (249, all while filling) | 461,724 | | |
| 27 drained | A | 1.15x (0) | 596,211 | | |
| 27 added, at 540 and then 135 writes a second | B | 1.44x (about 600, all while filling) | 667,145 | | |
| 27 drained after the expiry, at 135 writes a second | B | 1.23x (0) | 333,120 | | |

- Hashing and the naive method ran on 108 servers at commit 001d629, on 18 two-core virtual machines, at 540 to 4,852
  writes a second. Their scenarios ran one after another, so later rows include the damage of earlier ones.
- The aim for steering a riser is 5 s. The edits came straight after the load, while the first searches of cold servers
  took up to 7 s.
- The last four rows moved 2.06M listings in all. No one cluster moved 2M.

### Risers on 12 servers

All three methods ran the riser scenarios on 12 servers of 20,000 listings, on four cores at 360 writes a second, at
commit 15e4df3. No answer was wrong or incomplete, and every audit agreed.

| Scenario | Evenkeel, steered within 2 s | Moved | Hashing | Naive |
|---|---|---|---|---|
| Rising by edits | 1.15x (0) | 17 | 1.35x (all 200) | 1.23x (0) |
| Rising | 1.11x (0) | 184 | 1.38x (all 200) | 1.23x (0) |

The naive method does not fail at this size. Its 1.23x and hashing's 1.35x were already there after the load.

### Searches while servers change

| Change | Cluster | Searches a second | Took | Search p99 | Just before |
|---|---|---|---|---|---|
| 20 killed in one zone, to three copies | A | 20 | 137 s | 786 ms | 69 ms |
| 20 killed at random, to three copies | B | 20 | 185 s | **18 s** | 210 ms |
| 27 added | A | 20 | 306 s | **373 ms** | 89 ms |
| 27 drained | A | 20 | 450 s | **90 ms** | 52 ms |
| 27 added | B | 20 for 250 s, then 4 | 653 s | **688 ms** in the first part | 136 ms |
| 27 drained | B | 4 | 263 s | **174 ms** | 75 ms |

- **Every addition and drain missed the aim of a p99 within 1.5x of the usual.** A server has under a quarter of a core here.
- **The random 20 held every copy of one group.** Health was red, and every answer named that group's three servers as
  missing, but for 207 searches that the router refused in the rebuild. The 185 s are for the other 431 groups. All 20
  were then restarted, and the group answered 37 s later.
- **Filling is slow on a busy machine**, because it [yields](../docs/placement.md#yielding-to-searches). The restarted 20 refilled at about 480
  listings a second under load, and at 3,400 once the load was stopped, five minutes in. The worst word was at up to 1.35x
  meanwhile, with health yellow. B's addition was as slow until its load was lowered.

## What balance buys

`simulate live --listings N load hot-word` edits a word into a tenth of the listings at random, and
another into as many with twice its share on one server. It waits for moves to stop, and then times
searches for each, with a facet: on the busiest server alone, on all with 128 clients, and at 70% of
the scattered word's top rate. These are medians of three 4 s steps in one run.

A search for the word, on six servers of 200,000 listings with one core each:

| Placement | Busiest server's share | That server alone, p50 | Top rate | p99 at 70% |
|---|---|---|---|---|
| Hashing | 1.01x | 1.3 ms | 4,023/s | 39 ms |
| Hashing, one server given twice its share | 2.00x | 1.4 ms | 3,797/s | 40 ms |
| Two choices | 1.07x | 2.1 ms | 3,170/s | 43 ms |
| Two choices, after the same doubling | 1.12x | 1.4 ms | 3,531/s | 40 ms |

Balance buys nothing measurable here. The kernel counts 40,000 matches in little more time than
20,000, the servers were mostly idle, and the two clusters differ by more than the two shares do.
These top rates count the 128 searches that ended after each step, so they are about 32/s too high.

A phrase with slop, for which Lucene reads every match. Three servers of 100,000 listings shared four cores with the
router and the client, at commit 15e4df3:

| Placement | Busiest server's share | That server alone, p50 | Top rate | p99 at 70%, with its range |
|---|---|---|---|---|
| Hashing | 1.01x | 4.1 ms | 615/s | 86 ms (57 to 849) at 542/s |
| Hashing, one server given twice its share | 2.00x | 6.0 ms | 462/s | 762 ms (326 to 1,132) at 542/s |
| Two choices | 1.04x | 3.8 ms | 613/s | 110 ms (37 to 115) at 420/s |
| Two choices, after the same doubling | 1.23x | 4.4 ms | 553/s | 45 ms (37 to 81) at 420/s |

Here the busiest server sets the limit. With hashing, twice its share costs a quarter of the top rate. With two choices,
9,261 moves cut the cost to a tenth, which is within the steps' spread. Each cluster takes its 70% from one earlier
step, and those differed, so compare p99 only within a cluster.
