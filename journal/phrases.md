# Finding phrases

**Problem.** A tenth of searches have a phrase, mostly one never seen before. Deriving each from Lucene took 2 ms, which was seven tenths of the old kernel's time.

## Options

- **Positions in the postings**, as Lucene has. Two common words then cost a merge of 45 positions in each of 200,000 listings, put at 8 ms. Not built.
- **Each listing's text as term numbers**, checked last. A check reads 14 cache lines. The text is needed anyway, since a fold rebuilds from it.
- **The same, with a hint** (chosen). Each posting says in which thirty-second of the text its term first comes, and how often, so a check reads a line or two.
  The hint shares seven bits with the frequency. Its own gain was not measured.
- **Postings for pairs of the commonest terms**, so that few listings need a check. A phrase of one pair needs none.

| Terms with pairs | Phrase without a radius, µs | Mean of all searches | Slowest | Base, MiB | Loading, µs a listing |
|---|---|---|---|---|---|
| None | 1,823 | 87 | 170 ms | 432 | 214 |
| **192** | 217 | 47 | 19 ms | 477 | 252 |
| 512 | 133 | 42 | 12 ms | 501 | 266 |

They ran at the same time, once, through a setting that 12d8b3f still has. Phrases account for about 1 µs of the gap between the last two means, and the rest
is noise. 512 would add 72 MiB to a server that is already over its 2 GB, so it is 192. The trial before this work used 1,024, with no hints.

## Text that is not plain

Stop words leave gaps, and synonyms or the `jobs` analyzer stack terms. A gap is a token of its own, so it breaks a run of units by itself. Stacked terms
would break the pairs, and at first the plan was to send every phrase of such a segment the slow way. One Japanese listing would then have slowed 200,000 others.
So the slots with stacked terms have postings, and only they are scanned in full.
