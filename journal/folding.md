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

## Carrying postings (6aefeee)

Merging postings directly had been put at 5 µs a listing, against 40. But a posting's hint counts the units before its term, pairs belong to the 192
commonest terms, and both change when terms are renumbered.

| Design | Verdict |
|---|---|
| Merge all bases' postings, with hints that count tokens | Texts must still be renumbered and pairs found again. By the profile it saves 3 µs of 20, and every phrase search reads more text. Not built. |
| Keep the largest base's numbers, with empty entries for terms that have died | Every reader would meet terms without postings, and deleted words would stay in the file. Not built. |
| Keep its numbers, and fill the gaps with new terms or else with its rarest ones | Chosen. The few listings that have a renumbered term take the old path, so there is still one writer. |

It applies when one base has half of the listings, and its numbering is within 3% of the best. Both paths ran in turn in one process, on a busy machine:

| Fold | Turning all inside out | Carrying |
|---|---|---|
| 126,000 listings and 5,000, µs a listing | 25.7 | 14.5 |
| 5,000 and a delta of 384, ms | 173 | 132 |

The guess was wrong by three times. Two thirds of what is left is reading each posting, working out its ceiling for the new average length, and writing it: 340 postings at 28 ns.
A small base gains little, because it has 25 terms for each listing and its time goes on those. A bulk load gains nothing, because it folds eight equal
bases. There a listing costs 49 µs from a delta, 43 in the next fold and 30 to 35 in the third.

Folding 24 standby bases at a time and not eight would save an estimated 38 µs a listing during a load. Half of that would only move to just after it,
when the first searches come, so it was not done.

## The delta in a load (9fb0887)

A delta's arrays doubled as it grew, which was 18% of all that a server allocated. After a full delta, the next now starts at that size. Its cells also hold
words of up to twelve letters, five bits each, which spares two cache misses for most words of over seven. Together they took a listing from 55 to 52 µs
on a busy machine, which is within its noise. The profile is flat: the cell's cache miss 15%, finding the cell 23%, links 22%, hashing 13%, tokens 8%.

Later two servers ran out of heap in a load, and those larger deltas were suspected. A heap dump showed 140 MB of *old* deltas, kept by a search thread's
reused arrays. The kernel now lets go of every segment after a search, and the patrol holds only bases. G1 also rounds each large array up to 4 MiB, so a full delta of 23 MB takes about 34, and a server may have six.

## When to fold

Every segment costs every search a few µs, and every fold costs seconds. There is one rule: fold a base with all smaller segments when they, or its
dead slots, come to a part of it. That part is 1/24 for served listings while writes are calm, and grows with their rate, to seven times in a load.

- **A budget that searches pay into** would have adapted by itself, but makes a search's cost depend on what was asked before. Not built.
- **The first limit on a fold's size added up the sources' terms**, which share nearly all of them. After a load, twelve standby bases stayed apart.
  The limit is now on the heap that a fold may need, which also covers long keywords and fields with many numbers.
- **A delta used to join the large fold that it set off.** With rests that can take a minute, and the next delta grew all that time. Deltas now join only small folds.
- **All folds stopped resting when the delta was nearly full.** On 12 machines, a burst of moves then gave a whole core of two to a fold that nothing
  waited for. Folds of bases alone now always rest, at a lower priority.

At 20 writes a second, 14 of which add a listing, the served shelf folds its small base every 27 s and its large one every 10 minutes. By the figures above that is 0.9% of a core,
and about as much again for standby. See [the whole cost of a write](write-cost.md).
