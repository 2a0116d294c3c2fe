# Trios

**Problem.** A server's twelve groups had up to 24 different neighbours. A pass over a standby shelf costs 0.4 of a search however little it finds, so a whole cover cost 5.3 searches, in twelve requests.
A slow machine's work could not flow to others, and a hedge waited for the slowest of twelve.

## The options

| Option | Passes; neighbours | Verdict |
|---|---|---|
| Members drawn at random, and a cover chosen for each share | Up to 12; up to 24 | As before |
| The same, with an owner's shares given to few neighbours | 3.9 on 12 servers, 6.0 on 24, 7.6 on 48 and 9.9 on 150 | **The default** |
| **Three trios** | 3; 6 | **Built, and off**: `evenkeel.trios`, above 24 servers |
| Twins that share eight groups, with any third member | 5; 17 | Not built. A dead twin adds 0.8 to its partner's work. |
| Four partners, with a path of two in each group | 4; 12 | Not built. It has no cheap second choice, and six trios, with as many neighbours, do not level a tenth either. |
| A standby shelf for each neighbour | | Not built. A pass costs 14.2 µs over 50,000 listings, and 14.4 over 100,000. |

No layout is both cheap to cover and as wide as before. Up to 24 servers, moves alone can nearly level a word of one server's listings, so those clusters keep their even layout.

Trios were the default for an hour. We turned them off, because their price, [below](#a-word-on-few-servers), falls on the 1.3x promise, and they showed no clear gain in p99 at the peak. Real machines may yet show one.

## Tails

These are the scale simulator's, with `--traced` and 20 writes a second for each server. Cells are p99 in ms, of steps of 3 to 6 s. The wide layout also has covers by few neighbours.

| 48 machines of two cores | Wide | Trios |
|---|---|---|
| Hedging as in `7f43c631`, at 14,000 and 20,000 a second | 276, 856 | 216, 126 |
| Early hedges and the rota, at 2,000, and twice at 20,000 | 76, 950, 387 | 59, 301, 142 |
| Frames routed by forecast, the same steps, seed 1 | 72, 166, 104 | 63, 175, 96 |
| The same, seed 2 | 65, 226, 170 | 58, 289, 139 |
| A server's cores in the last step of those two | 1.04, 1.12 | 0.94, 1.01 |
| A server's cores, of 144 with four at 30,000 a second | 1.53 | 1.27 |

So better routing took away most of the gain at the peak. What is left is 10 to 17% of the servers' CPU, and about 8 ms at light load.

## Balance and rebuilds

`evenkeel simulate`, with 72 servers of 10,000 listings:

| The worst word's peak | Wide | Trios |
|---|--:|--:|
| Steady | Not run | 1.217 |
| Hollowing | 1.231 | 1.240 |
| A lopsided purge | 1.238 | 1.237 |
| A server lost | 1.246 | 1.280 |
| A quarter more servers, while they fill | 1.493 | 1.503 |

On 200 servers with trios, hollowing peaked at 1.242, and the loss of two servers at 1.292. That grows with the cluster, and was not run on 2,000.
Trios moved 2 to 26% more listings. In the scale simulator, a lost server of 48 with 4,000 listings had its copies back within 8 s in both layouts. Its listings had moved after 20 s, and with trios after 22.
Large copies were not timed. With trios a leader may send two at once, and not one.

## A word on few servers

A client can write a word to just the listings that some servers serve. This is the best that moves can then do, as the mean of five layouts in three zones.

| The word is on | Servers | Wide | 6 trios | 4 trios | 3 trios |
|---|--:|--:|--:|--:|--:|
| One server | 27; 72 | 1.96; 4.10 | 2.25; 5.58 | 3.09; 8.04 | 3.87; 10.32 |
| A tenth | 72; 288 | 1.27; 1.24 | 1.67; 1.59 | 2.09; 2.09 | **2.60; 2.69** |
| A quarter | 72; 288 | 1.02; 1.02 | 1.05; 1.10 | 1.11; 1.24 | **1.27; 1.57** |
| Half | 72; 288 | 1.00 | 1.00; 1.01 | 1.00; 1.02 | 1.02; 1.05 |

**This is the price.** Such a word is excused until its groups' members have changed, where moves used to level it. Writes that are not chosen by their server fall evenly on all groups, and never meet this.

The search for swaps gave up on most of these from 48 servers on, so they would have stayed uneven for good. `Widening` swaps many at once. It levelled every one that any layout could, on up to 1,998 servers:
a tenth of 288 took 103 to 124 swaps in 8 to 11 rounds, and a quarter 10 to 20. It also levels a twentieth of 288, on which the old search gave up even in the wide layout.

## Keeping the shape

| After | Passes | With swaps in the background |
|---|--:|--:|
| Founding 48, 50 or 100 servers | 3.0, 3.2, 3.1 | The same |
| One of 48 is lost; it is replaced | 3.2; 3.0 | |
| 48 become 60; 96; 36 | 3.9; 4.6; 5.0 | 3.8; 3.9; 4.2 |
| 3 become 48 | 4.6 | 3.8 |
| A wide layout of 48; of 150 | 7.6; 9.9 | 3.7 for 44% of all copies; 3.9 for 59% |

The last column is from a version in the coordinator. That was dropped, since it knows no words: it could take a level word's room, and undo a regrouping for ever. The steward proves each swap from six servers' counts.
With the ten minutes cut to 4 s and the check of disks left out, 30 simulated servers of 2,000 listings made 12 swaps in two minutes. No request failed, and write p99 rose from about 45 ms to up to 129.

## What went wrong

- Choosing each group's members by fit alone gave 4.5 to 5.2 passes unless three divided the servers. The first layout now draws whole trios, and evens them out.
- That made a layout of 2,000 servers take longer than a coordinator's lead, so it never ended. The fit is now worked out only where it can decide.
- After splits, two servers could share so many groups that one had five neighbours. They are now parted, once seats are even. [Sooner was too soon](bugs/growth-widens-trios.md).
- A server judges by its neighbours whether everything is slow. [Six were too few](bugs/six-neighbours-see-too-little.md).
