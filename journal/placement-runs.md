# Placement's runs at the second release

These runs are of builds up to `ed300521`, before [the bank](the-bank.md). They follow [those of the first release](placement-runs-0.1.md).

## On real processes

[The manual](../docs/placement.md#on-real-processes) has the method. Each row is one run on 8 cores, and every audit agreed. Beside the traffic went 50 single writes a second.

| Scenario | Peak | Took | Single writes, p99 | With hashing |
|---|---|---|---|---|
| `load` | 1.28x | 35 s | | 1.71x; 16 s |
| `purge` | 1.25x | 6.5 s | 253 ms | 1.62x; 2.5 s |
| `lopsided-word` | 1.26x | 11 s | 91 ms | 6.0x |
| `employer`: 5,000 near-copies added, then deleted by query | 1.21x | 3.5 s, then 4.4 s | 140 ms | 1.55x; 1.4 s, then 0.8 s |
| `lopsided-purge`: 6,000 deleted from one server | 1.26x | 5.8 s | 290 ms | 1.67x |
| `restart`: an employer deleted while a server restarts | 1.72x, in one second | Level within 0.2 s of its return | 136 ms | |
| `growth`: three servers added | 1.83x while they fill | Level in 43 s | 196 ms | |

On a larger but overloaded machine, `city`, which deletes a city's listings from all servers but one, peaked at 1.25x, and a word in 3% of edits was steered within 3 s. There,
three servers took 7 to 11 s to delete the oldest 10,500 of 15,000 real listings by query, and 2 s with hashing. First loads on 12 and 48 separate machines peaked at 1.28x.

On five servers, adding one word to 1,000 listings of one server took 50 s, and some edits got a 429.

## Simulated

`bin/evenkeel simulate --servers 2000 --listings 20000 [SCENARIO...]` runs the product's rule, bank, ledgers and move planner on counts alone, at 40,000 writes a
second. Copying and the coordinators are modelled. Each cell is the worst tracked word's peak for one seed, in a build up to `ed300521`, where room was dealt by a model of an earlier mechanism.

| Scenario | Evenkeel | First release | Hashing |
|---|---|---|---|
| `steady` | 1.11x | 1.14x | 1.52x |
| `herding`: bursts of near-copies | 1.21x | 1.27x | 1.50x |
| `rising`, `rising-by-edits`: a rare word in 3% of writes, steered in 1 s | 1.11x, 1.16x | 1.14x, 1.17x | 1.50x |
| `hollowing`: deletes on a tenth of the servers | 1.18x | 1.18x | 1.64x |
| `zone-loss`, `random-loss`: 20 servers | 1.13x, 1.14x | 1.15x | 1.56x, 1.52x |
| `grow-and-drain`: 500 servers, above 1.3x only while they fill | 1.43x for 14 s | 1.43x for 28 s | 1.93x |
| `expiry`: 60% of the listings | Not finished | 1.25x | 1.85x |
| `purge`, `lopsided-purge`, `employer`: all at once | 1.26x, 1.24x, 1.25x | | |

## What balance buys

`bin/measure-balance PLACEMENT 3 150000 hot-word` gives one server twice its share of a word, and compares searches for it with those for an evenly spread one.
These are medians of three alternating steps of 4 s, on an overloaded machine. Steps differed by up to three times, so compare only within a row.

| Placement | Search | Busiest server | That server alone, p50: even, doubled | Top rate: even, doubled |
|---|---|---|---|---|
| Hashing | The word | 2.00x | 4.2 ms, 5.9 ms | 1,332/s, 1,588/s |
| Two choices | The word | 1.06x | 4.9 ms, 4.6 ms | 2,162/s, 2,162/s |
| Hashing | A phrase with slop | 2.00x | 18.6 ms, 23.1 ms | 195/s, 149/s |
| Two choices | A phrase with slop | 1.06x | 12.9 ms, 11.2 ms | 315/s, 310/s |

Balance buys nothing measurable in the top rate for a plain word, and about a quarter of it for a phrase with slop.

## Before swaps of members

These are later than the runs above, by the same method.
These runs were on an overloaded machine, with a load average of 70 to 200. Those that were timed had 4 shared cores for all nodes and the client.

| Scenario | Runs | Peak | Took | Peak with hashing, in 2 runs |
|---|---|---|---|---|
| `load` | 6 | 1.25x to 1.26x | 50 to 72 s | 1.54x, 1.71x |
| `purge`: 30% deleted by query | 6 | 1.26x to 1.27x | 31 to 58 s | 1.51x, 1.57x |
| `lopsided-word`: a word added to 600 listings of one server | 9, on 4 clusters | 1.29x | 31 to 60 s | 6.0x |
| The same, where health named the word as [unlevelable](../docs/placement.md#stuck-words) | 9, on 1 cluster | 1.39x to 1.47x | 22 to 52 s | |
| The same, where health was not recorded | 1 | 1.33x, for 2 s | | |

These runs predate even layouts and swaps of members. On the cluster that reached 1.47x, nine tenths of the word's listings could reach only four of the six servers, and it stayed above 1.3x.
Beside `lopsided-word`, up to 13 of some 3,000 single writes were refused. Five more runs, three of them of `lopsided-word`, ended when a request outlasted the client's 60 s. None of those had passed 1.3x.
