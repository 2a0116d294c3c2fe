# The load rule

A leader gives a new listing to the candidate whose worst load over the listing's steered words is
lowest, where a load is `(count - mean) / max(mean, 32)`. The other form that was built takes the
lowest sum of `exp(30 * load) / max(mean, 32)`. Both are in 1200fd2, as `simulate --smooth`.

## Worst load against the exponential sum

48 simulated servers, one seed, moves on:

| Traffic | Rule | Peak | Seconds above 1.3x | Moved |
|---|---|---|---|---|
| Steady, 20,000 listings each | Worst load | 1.130x | 0 of 66 | 950 |
| | Sum | 1.124x | 0 of 66 | 815 |
| Bursts, 20,000 each | Worst load | 1.274x | 0 of 126 | 1,497 |
| | Sum | 1.266x | 0 of 126 | 1,203 |
| Steady, 6,000 each (thousands of words near the floor) | Worst load | 1.306x | 1 of 66 | 3,871 |
| | Sum | 1.283x | 0 of 66 | 134 |

The sum is a little better everywhere, and clearly better near the floor, because it attends to all
of a listing's words and not only one. The worst load stays: it is the rule that the project set out
to build, and it needs no exponentials on the write path. If small clusters must hold 1.3x in every
second, the sum is the change to make.

## Tried on the worst load

60 servers growing to 2,000 listings each, no moves, the mean of the last 60 seconds:

| Change | Worst word | Kept |
|---|---|---|
| None | 1.283x | |
| Words below the floor get 15% of their distance from it as slack | 1.255x | |
| 30% | 1.245x | 25% is |
| With 20% slack, judge a word as if it had 1, 3 or 6 more listings | 1.250x, 1.249x, 1.266x | No |

Slack helps because thousands of words with tiny means otherwise take turns as the worst word, and
hide those that carry the promise.

## Where the ideas come from

These were read as abstracts, openings or summaries only, and none proves a bound for this system,
which has Zipf words, old counts and deletes together.

| Source | What was taken |
|---|---|
| Azar, Broder, Karlin and Upfal, "Balanced Allocations" | The second choice buys most of the gain. |
| Berenbrink, Czumaj, Steger and Vöcking, "Balanced Allocations: The Heavily Loaded Case" | The gap is additive and does not grow with the load, so a ratio needs a floor on the mean. |
| Kenthapadi and Panigrahy, "Balanced Allocation on Graphs" | Choosing among fixed neighbours is enough if they are many. |
| Mitzenmacher, "How Useful Is Old Information?" | Old counts make the apparent best choice herd. |
| Bansal and Kuszmaul, "Balanced Allocations: The Heavily Loaded Case with Deletions" | Deletes can defeat any greedy rule, so moves are needed. |
| Czumaj, Riley and Scheideler, "Perfectly Balanced Allocation" | Moving only between a ball's own candidates can level the bins. |

The rule itself is that of Broder and Mitzenmacher, "Multidimensional Balanced Allocations" (SODA
2005), with each count divided by its word's mean. The exponential sum is the usual potential in
online vector scheduling. Both attributions are from memory, and were not checked.
