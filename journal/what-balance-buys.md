# What balance buys, with servers as the bottleneck

[Earlier runs](placement-runs.md#what-balance-buys) let all servers share their cores, so a busy server could use what the others left idle. These give each server one core.

## The peak, with 0.3.0

At `498c3028`, hashing and two choices took turns, three times each, with seeds 1011 to 1013. `bin/balance-gain` ran `drift` on 16 cores and `hot-word` on the other 16, at the same time.
The machine's cores waited for its host for 25, 7 and 7 s with hashing, and for 8, 42 and 25 s with two choices. [Placement](../docs/placement.md#what-balance-buys) has the main figures.

### The everyday mix gains nothing

| After `drift` | Hashing | Two choices |
|---|---|---|
| Listings on each server before, thousands | 133, 266, 267, 133 | 199 to 201 |
| Listings left in all, thousands | 674; 624; 627 | 703; 711; 706 |
| Searches/s flat out | 19,810; 25,015; 21,428 | 22,651; 18,495; 17,954 |
| CPU per search, µs: the mean server | 32; 28; 32 | 31; 38; 36 |
| The same for the router | 77; 73; 75 | 75; 85; 83 |

We expected up to 1.5x, the ratio of the largest servers. The median peak was 0.87x hashing's, and the ranges overlap. We did not find out why. These limit the comparison:

- The router does the same work under both, yet cost an eighth more in the two slow runs of two choices. So the host accounts for some of the difference.
- The mean server was only about two thirds busy. We kept neither each server's CPU nor the count of hedges, which pass a late server's work to its neighbours under either placement.
- Two choices was left with 4% to 14% more listings.
- Hashing starts uneven, since it gives two of four servers twice the others' share.
- Steps go down by 4% from 1.05x the flat-out rate. In one run of each the first step held, so that peak is a lower bound.
- Every answer was checked hit by hit, but no sample exactly, since `bench` does not know the hollowed listings afterwards.

### The hot word

Every answer's total, facet sum and hits were checked against the listings that were written.

| Searches/s | Word | Hashing | Two choices |
|---|---|---|---|
| The phrase, 8 clients | Even | 56; 56; 53 | 55; 60; 44 |
| | Doubled | 46; 43; 42 | 55; 59; 43 |
| The phrase, peak | Even | 40; 37; 35 | 46; 40; 25 |
| | Doubled | 38; 33; 35 | 39; 53; 26 |
| The word, 128 clients | Even | 4,482; 8,950; 7,755 | 6,692; 6,901; 3,328 |
| The word, 512 clients | Even | 7,611; 13,785; 13,350 | 11,168; 11,295; 6,684 |
| The word, peak | Even | 7,364; 12,289; 11,912 | none; none; 4,753 |
| | Doubled | 4,787; 902; 936 | 1,940; 1,294; 11,035 |

Within a cluster, which cancels most of the host's noise, the doubled phrase runs at 0.77 to 0.82 of the even one's rate with hashing, and at 0.98 to 1.00 with two choices.

**The word's peaks say nothing of balance.** The likely cause is the client. A step that could not hold opened a connection for each late search, and Java's HTTP client slows with every idle one.
Against a stub on busy cores, 128 clients got 6,352 answers a second, then 3,500 after a burst of 1,024 connections, and 1,460 after one of 8,000. The doubled word came second, and was slow in the four runs where the even word had been pushed hardest.
Steps now have at most 512 searches in flight, but the comparison has not been repeated.

We first suspected the delta, and then that a new word keeps a rare word's weight for up to ten minutes. On two busy servers, neither a fold nor the new weight changed a search's cost by more than a sixth. It stayed at 13 to 20 ns a match.

### Why a word's rate jumped between 4,300 and 9,000

The earlier runs, below, most likely measured the gap between frames. At `9df67c46` a router at a stride of four left 30 ms between frames, and 128 clients that each wait for a frame get 128 / 0.030 = 4,267 answers a second, whatever the word costs.
At a shorter stride they get twice that. We did not record the stride, so this is inferred. It explains why a word that gave 4,400 held a steady 5,300, and why 512 clients now get 1.5 to 2.0 times what 128 do.

## The earlier method

At `9df67c46`, `bin/measure-balance PLACEMENT 4 800000 hot-word` ran for both placements at once, each on 16 cores of a 32-core AMD EPYC virtual machine. Four seconds after
the edits ended, `taskset` pinned each server to one core, and the other nodes and the client to eight others. Each run loaded new clusters. The machine's cores waited for its host
for 70, 777 and 26 s, so the second run was much disturbed.

Steps take 4 s, and flat out means 128 clients. Hits are not checked. No search was refused or partial, and every audit of the counts agreed. Hashing gives four servers
unequal shares, so its even word is at 1.33x. Two choices moved 48,000 to 51,631 listings, and never passed 1.22x.

## Its figures in short

Each figure is one run's median of three steps.

| Placement | Word | Busiest server | A phrase with slop on that server, p50 ms | The phrase flat out, searches/s | The word alone flat out, searches/s |
|---|---|---|---|---|---|
| Hashing | Even | 1.33x to 1.34x | 31; 30; 22 | 40; 38; 50 | 5,068; 3,862; 7,373 |
| Hashing | Doubled | 2.00x | 45; 34; 32 | 39; 29; 50 | 4,305; 3,635; 4,257 |
| Two choices | Even | 1.06x to 1.07x | 25; 25; 18 | 45; 43; 59 | 8,561; 8,568; 4,233 |
| Two choices | Doubled | 1.13x to 1.22x | 24; 25; 17 | 45; 46; 68 | 4,420; 7,694; 9,504 |

## Every step

The steady rate is 70% of the even word's top rate in that cluster, so it differs between clusters.

| Run | Placement | Search | Word | Busiest server alone, p50 ms | Flat out, /s | Steady rate, /s | Its p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | Hashing | Word | Even, 1.34x | 1.1; 1.0; 0.9 | 5,144; 5,068; 4,980 | 3,390 | 14; 12; 11 |
| | | | Doubled, 2.00x | 1.1; 1.0; 1.0 | 4,380; 4,305; 4,277 | 3,390 | 17; 14; 14 |
| | | Phrase | Even | 31; 31; 31 | 39; 47; 40 | 22 | 41; 48; 72 |
| | | | Doubled | 45; 45; 35 | 41; 30; 39 | 22 | 75; 110; 82 |
| | Two choices | Word | Even, 1.07x | 1.1; 1.0; 0.9 | 9,419; 8,252; 8,561 | 5,320 | 21; 20; 23 |
| | | | Doubled, 1.15x | 1.2; 1.1; 1.0 | 4,399; 4,420; 4,422 | 5,310 | 35; 36; 32 |
| | | Phrase | Even | 25; 25; 25 | 47; 43; 45 | 32 | 97; 105; 52 |
| | | | Doubled | 24; 24; 25 | 45; 45; 47 | 32 | 33; 40; 37 |
| 2 | Hashing | Word | Even, 1.33x | 2.2; 1.6; 1.4 | 3,809; 4,170; 3,862 | 2,750 | 24; 19; 15 |
| | | | Doubled, 2.00x | 1.6; 1.3; 1.4 | 3,612; 3,635; 3,695 | 2,750 | 20; 14; 17 |
| | | Phrase | Even | 30; 30; 30 | 27; 38; 38 | 27 | 86; 93; 64 |
| | | | Doubled | 34; 33; 44 | 29; 33; 28 | 27 | 95; 107; 114 |
| | Two choices | Word | Even, 1.06x | 1.4; 1.3; 1.4 | 8,568; 8,529; 8,867 | 5,670 | 17; 14; 14 |
| | | | Doubled, 1.22x | 1.4; 1.3; 1.2 | 7,694; 7,484; 8,053 | 5,670 | 67; 24; 22 |
| | | Phrase | Even | 25; 25; 25 | 43; 45; 43 | 31 | 198; 156; 129 |
| | | | Doubled | 25; 25; 23 | 44; 52; 46 | 32 | 90; 347; 100 |
| 3 | Hashing | Word | Even, 1.34x | 0.9; 1.0; 1.1 | 8,761; 7,338; 7,373 | 6,320 | 21; 32; 31 |
| | | | Doubled, 2.00x | 1.1; 1.1; 1.3 | 4,257; 4,077; 4,389 | 6,290 | 124; 82; 73 |
| | | Phrase | Even | 22; 22; 23 | 49; 51; 50 | 34 | 31; 80; 48 |
| | | | Doubled | 32; 32; 32 | 50; 53; 50 | 34 | 79; 96; 92 |
| | Two choices | Word | Even, 1.06x | 1.0; 1.0; 1.0 | 4,116; 4,250; 4,233 | 2,730 | 14; 14; 14 |
| | | | Doubled, 1.13x | 0.9; 1.1; 1.0 | 9,504; 9,396; 9,551 | 2,730 | 8; 9; 6 |
| | | Phrase | Even | 18; 18; 19 | 61; 59; 58 | 43 | 66; 54; 106 |
| | | | Doubled | 17; 17; 17 | 70; 66; 68 | 43 | 38; 168; 56 |

## What they show

The phrase with slop costs the busiest server about what its count predicts. With hashing the doubled word takes 1.1x to 1.5x the even one's time, and with two choices no more.
Its flat-out rates are rough, since a step holds only some 300 searches.

The word alone is mostly near 4,300 or near 9,000 searches a second, whatever its balance. With two choices, the doubled word was the slow one in the first run, and the even word in the third.
So something other than the count sets it: [the gap between frames](#why-a-words-rate-jumped-between-4300-and-9000). Nor is flat out its capacity: a word that gave 4,400 to waiting clients was answered at a steady 5,300.

## An earlier attempt

At `e2d52da6` the servers were pinned 20 s after the edits began. Hashing gave these figures, even word first:

| Run | Word flat out, /s | Phrase flat out, /s | Phrase at 33/s, p50 ms |
|---|---|---|---|
| 1 | 11,567; 10,238; 11,123 against 4,596; 4,916; 4,827 | 52; 48; 50 against 37; 35; 35 | 25; 27; 30 against 342; 421; 311 |
| 2 | 9,050; 5,883; 5,479 against 3,523; 3,268; 3,499 | 49; 48; 50 against 36; 36; 38 | 24; 25; 26 against 188; 248; 135 |
| 3 | 5,109; 4,941; 4,592 against 4,734; 4,696; 4,407 | 46; 48; 44 against 34; 33; 32 | 27; 25; 30 against 187; 396; 211 |

Alone, they suggest that imbalance halves the word's rate, which the runs above do not bear out. Two choices printed no result in any of the three runs, and its errors were not kept.
That did not happen again, and its cause is not known. Edits on pinned servers may have outlasted the client's 60 s.
