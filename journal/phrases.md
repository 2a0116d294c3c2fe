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

## Lists of pairs

Checks still took 3.5 µs of the mean search, and 12.5 on real text (the City of New York's postings), at 150 ns for each listing. I logged every check of 225,000 searches:

| Part of the checks' time | Made-up text | Real text |
|---|---|---|
| The rarest word is in over 4,096 listings | 83% | 88% |
| The phrase was asked for under four times | 68% | 80% |
| It has two words | 63% | 53% |
| Of the listings checked, those that had the phrase | 32% | 42% |

- **Postings for phrases that are asked for again** miss most of that, and every fold empties them.
- **A Bloom filter of neighbouring words on each posting**, which a prototype had in 290 MiB, cannot save the checks that succeed. So it gains 2.4 to 3 times at most.
- **Learning neighbours from the checks** would double their cost after each fold, and among 2,000 servers some have always just folded.
- **Entries for the pairs of 2,048 terms** would be mostly headers, since most pairs are in a few listings.
- **Exact lists of those pairs, 32 to a bucket** (chosen). Each time that a pair comes takes three bytes, and a fold sorts them as it does its other sightings.

| Lists of pairs, by themselves | Made-up text | Real text |
|---|---|---|
| A phrase without a radius, µs | 192 to 94 | 611 to 320 |
| All searches with a phrase | 0.69 | 0.63 |
| A base of 200,000, MiB | 486 to 538 | 411 to 529 |
| Loading, µs a listing | 234 to 237 | 155 to 163, in separate runs |

Only terms in 2,500 of one owner's listings have lists, so small bases have few. Counting by owner took a server with its standby shelf from 1,644 MiB to 1,578. At first a pair's matches were kept in arrays, which took 27 kB for each search with a phrase in real text.
Now frequencies are read from the list again, for the listings that are scored.

Longer phrases still read the texts that have all their pairs. Two things spare some of them:

- If the middle one of three words never comes without one of its pairs, the other pair's frequency is the phrase's. That and the end of the arrays took a phrase without a radius from 75 to 68 µs.
- "Paid time off" is in a third of the made-up listings, and took 6 ms. A phrase that has read half a base's texts now keeps its frequency in each slot, filled in as texts are read, and it took 1.4 ms.
  The benchmark's phrases repeat too seldom to gain from that (1.00), so no figure for its mix rests on it.

A phrase now scores its own matches before it offers any to the whole query. That took "paid time off" from 1.2 to 0.8 ms, and all searches with a phrase in real text to 0.975.
