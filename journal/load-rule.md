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
of a listing's words and not only one.

## The sum as a tie-break

Near the floor, worst loads are a few whole listings over a mean of about 32, so candidates are
often within one listing of each other, and the choice between them was close to chance. 96 simulated
servers of 5,000 listings in steady traffic, one seed:

| Rule | Peak | Mean of the 66 s | Seconds above 1.3x | Moved |
|---|---|---|---|---|
| Worst load | 1.310x | 1.288x | 5 | 13,410 |
| Worst load; the sum decides within a third of a listing | 1.294x | 1.276x | 0 | 2,662 |
| Worst load; the sum decides within one listing | 1.288x | 1.271x | 0 | 770 |
| The sum alone | 1.291x | 1.271x | 0 | 619 |

The third is the default (a4a0c61). It has nearly all of the sum's gain, and a candidate that is
clearly better in the worst word still always wins. The tolerance is one listing of the rarest
tracked word, not a fixed 1/32: at 200,000 listings a server every load is under 0.05, and a fixed
one would have made it the sum rule by another name.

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
