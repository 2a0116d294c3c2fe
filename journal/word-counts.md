# How counts, means and the word list stay current

A leader needs its candidates' counts for the steered words, each word's mean, and a list that
follows the data. All counts together are 40 MB at 2,000 servers, so nobody can hold them all.

## Count every word, not only the steered ones

| Way | Verdict |
|---|---|
| Count steered words, and recount from the store when the list changes | Each new riser would cost every server a pass over its listings, and risers come every few seconds. Rejected by reasoning. |
| Read document frequencies from Lucene | They include deleted documents until a merge, and are per field. Rejected by reasoning. |
| Count all words by hash, from the log | Chosen. A word joins the list with exact counts, and `?word=` answers for any word. |

Counts are kept twice, per group and in total, so that a copied or dropped group is recounted alone.
The price is analysing each served listing once more. In a bulk load on three servers, counting was
9% of a server's profile samples and planning moves 1%; the indexer and its merges were 80%.

## Whole reports, not deltas

The plan was to send neighbours deltas. But at 20 writes a second about 2,000 words change in each
second, so a delta is about half the size of the whole vector (estimated at 6 KB against 14 KB), and
it needs sequence numbers and repair. Reports are whole, and go only to the leaders of a server's
groups. Deltas were not built.

A report queues behind the changes that are waiting to be counted. That one ordering lets a leader
drop its own pending choices after two reports, with no clock and no log positions, however far
counting lags.

## Means under a bulk load

Means are a census old. When the cluster has doubled since, every common word has a load near +1,
and the worst load never belongs to a rare word. Each leader therefore scales the means by how its
neighbours' totals have grown since that census.

## How far behind to steer

The first list had 6,000 words. Bursts of near-copies reached 1.35x at 2,000 simulated servers, for
6 seconds of 126. The guess was herding, and doubling the herding weight changed nothing (1.32x
either way at 150 servers). A trace of the worst word showed the cause: words with means of 75 to
100, which were not steered and stood at 1.3x to 1.47x, crossed the bar of 112 within two seconds.

The list now has 9,000 words (afa0975), and one that is not tracked gets slack in step with its
distance from the bar. The same bursts peaked at 1.24x on 150 servers. Steady traffic at 2,000
servers moved 8,200 listings in a minute instead of 22,400.

## What went wrong

- **Old copies were counted.** An overloaded cluster of 102 servers evicted and replaced many
  members. A replaced server keeps its old copy until the group is whole, and that copy never
  learns that its listings have moved. Counts summed to 2.76M for 2.04M listings, and 1.7M listings
  moved before the cluster settled, partly to cure an excess that was not there. A server now leaves
  out groups in which it is neither a member nor in sync (3357175).
- **Faded risers never retired** while the list had room, because their rank among the counted
  words was good enough to stay. A unit test found it.
- **Pooling rounds hid risers.** Rounds of the sketch are pooled when writes are few, and one large
  older round could drown the new ones. Pooling now stops at 1,000 writes.

## What counting costs

Counting took 305 µs of a loaded listing's 1,573, and 1.1 ms for each write under churn. Most of the second figure was not counting. Each look for the commonest words outside the list
hashed every common word, to see whether the list had it.

One thread counted 100,000 listings of 284 words, 223 of them among 9,000 steered ones, in 36 groups. The machine was busy, so read the figures against each other. Each is the mean of two runs, in µs.

| Build | A listing | The list's counts | Highest count outside it | Words that should join it |
|---|--:|--:|--:|--:|
| Before | 80 | 56 | 3,000 | 8,700 |
| Steered totals in an array by slot; a histogram and block maxima of the others; reads by address | 53 | 4 | 1 | 117 |
| A listing's three dependent reads are each made for all its words at once | 37 | 4 | 1 | 109 |

We had taken 8 µs as the roofline, from a sketch that counted only hot words. The 61 rare words of a listing miss the caches three times each, and a miss takes [up to 450 ns](reading-mapped-memory.md#huge-pages) here.
Overlapping those misses is the last row. Counting rare words only in a sketch would remove two of the three, but then a word could not join the list with exact counts.
