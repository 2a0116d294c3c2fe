# What balance buys, with servers as the bottleneck

[Earlier runs](placement-runs.md#what-balance-buys) let all servers share their cores, so a busy server could use what the others left idle. These give each server one core.

## Method

At `9df67c46`, `bin/measure-balance PLACEMENT 4 800000 hot-word` ran for both placements at once, each on 16 cores of a 32-core AMD EPYC virtual machine. Four seconds after
the edits ended, `taskset` pinned each server to one core, and the other nodes and the client to eight others. Each run loaded new clusters. The machine's cores waited for its host
for 70, 777 and 26 s, so the second run was much disturbed.

Steps take 4 s, and flat out means 128 clients. Hits are not checked. No search was refused or partial, and every audit of the counts agreed. Hashing gives four servers
unequal shares, so its even word is at 1.33x. Two choices moved 48,000 to 51,631 listings, and never passed 1.22x.

## In short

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
So something other than the count sets its cost, and we did not trace it. Nor is flat out its capacity: a word that gave 4,400 to waiting clients was answered at a steady 5,300.

## An earlier attempt

At `e2d52da6` the servers were pinned 20 s after the edits began. Hashing gave these figures, even word first:

| Run | Word flat out, /s | Phrase flat out, /s | Phrase at 33/s, p50 ms |
|---|---|---|---|
| 1 | 11,567; 10,238; 11,123 against 4,596; 4,916; 4,827 | 52; 48; 50 against 37; 35; 35 | 25; 27; 30 against 342; 421; 311 |
| 2 | 9,050; 5,883; 5,479 against 3,523; 3,268; 3,499 | 49; 48; 50 against 36; 36; 38 | 24; 25; 26 against 188; 248; 135 |
| 3 | 5,109; 4,941; 4,592 against 4,734; 4,696; 4,407 | 46; 48; 44 against 34; 33; 32 | 27; 25; 30 against 187; 396; 211 |

Alone, they suggest that imbalance halves the word's rate, which the runs above do not bear out. Two choices printed no result in any of the three runs, and its errors were not kept.
That did not happen again, and its cause is not known. Edits on pinned servers may have outlasted the client's 60 s.
