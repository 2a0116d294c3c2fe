# Folding

Figures are CPU µs for each listing of 400 words, from `IndexBenchmark` loading 200,000 or 600,000, on busy or small VMs. A load folds each
listing two or three times. The totals include the compiler and the collector, which are about a third of the last rows.

## Turning listings into postings

| Design | Into the delta | With folds | Once settled |
|---|---|---|---|
| Two passes, adding each posting straight to its term (ed7928c) | 142 | 388 | 497 |
| The same, fetching ahead in the delta, with huge pages for the postings | 101 to 119 | 351 to 390 | 463 to 503 |
| Dealing tokens into piles and sorting each; short terms inside the delta's cells (0aebb47) | 100 to 108 | 301 to 312 | 350 to 369 |
| Sorting a delta's terms as packed longs; forced inlining; fewer folds (0536a1e), on another machine | 67 to 76 | 195 to 210 | 201 to 252 |
| Lucene's own writer on that machine, with making the listing, for scale | | 350 to 370 | |

The estimate for the first row was 10 µs a fold, and it took 80. Each of a listing's 200 rarer tokens missed the cache in up to seven arrays. Piles
brought a fold to about 40. The profile is now flat: reading and renumbering tokens 11%, dealing them 11%, merging dictionaries 14%, writing postings 15%.

The roofline for one fold is about 10 µs: 490 sightings at 15 ns, and 2.5 kB written. For the delta it is about 30, of which parsing and splitting the text are 20.

**Merging postings lists directly** was put at 5 µs for a fold of bases. It needs a second algorithm beside the one for deltas, and hints and pairs
change when terms are renumbered. It was not built, and is the next thing to try for a cheaper write.

**A listing is still analysed twice** on the server that serves it, for the index and for the word counts, and once on the router. Sharing the result
between two threads would save about 8 µs a copy of over 300.

## When to fold

Every segment costs every search a few µs, and every fold costs seconds. There is one rule: fold a base with all smaller segments when they, or its
dead slots, come to a part of it. That part is 1/24 for served listings while writes are calm, and grows with their rate, to seven times in a load.

- **A budget that searches pay into** would have adapted by itself, but makes a search's cost depend on what was asked before. Not built.
- **The first limit on a fold's size added up the sources' terms**, which share nearly all of them. After a load, twelve standby bases stayed apart.
  The limit is now on the heap that a fold may need, which also covers long keywords and fields with many numbers.
- **A delta used to join the large fold that it set off.** With rests that can take a minute, and the next delta grew all that time. Deltas now join only small folds.
- **All folds stopped resting when the delta was nearly full.** On 12 machines, a burst of moves then gave a whole core of two to a fold that nothing
  waited for. Folds of bases alone now always rest, at a lower priority.

At 20 writes a second, folds should take about 4% of a core by these figures. With the store's share, [a server measured 13%](write-cost.md), against a target of 4.
