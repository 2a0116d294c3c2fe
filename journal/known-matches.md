# Keeping what a query comes to in a base

**Problem.** A server's search thread took 20 to 25 µs a search at 200,000 listings, with a flat profile that [two earlier rounds](a-real-server.md) had worn down. The goal is 18 µs for the whole server.
But the cost is uneven: searches without a radius are three tenths of the mix and 63% of its cost, and the dear ones are dear because their words are popular. So they recur.

**Method.** Frames of 200 plans were packed once and replayed, with seven hits, a write for each 1,500 searches, and a heap of 768 MiB. Two variants shared one core, so that both met the same machine, which had a load of 40 to 60 on 32 cores.
Equal variants then agree within about 1%; on separate cores they differed by 5%. The figure is the thread's CPU over the second half of a run. Every pair gave one checksum of all its answers' bytes.

## What recurs

Of 200,000 searches of the everyday mix, these had one of the 8,000 dearest keys that had come twice in the 400,000 before:

| Key | Of searches | Of the cost |
|---|--:|--:|
| The whole plan | 3.4% | 8% |
| The query, with any page, order or facets | 5.7% | 14% |
| The words alone, in searches without a radius | 8.7% | 23% |
| The words alone, in searches with one | 18% | 11% |

So entries are by query, and a search without a radius may use that of its words, its *lead*. With a radius the words save little: the search takes 8 µs, and needs its clauses to score.

## Options

| Option | Against |
|---|---|
| Cache answers, and drop them at a write | [Tried](a-real-server.md#what-failed-and-wrong-guesses): some write soon touches every dear one |
| Keep a result as of one view, with a log of the slots that have died since | A prototype was exact on one thread. It needs locks, and rules for older views, covers and slots that come back. |
| Keep no matches, and run the query on the slots that have died | Small entries, but by estimate it costs a third of the search again |
| **Keep the result over all slots, dead ones too** | Each use makes three or four passes over a set, and counts the facets of all dead matches |

The last has nothing to invalidate. Matches are ANDed with the view, the first survivors of a kept order are the best hits, and facets are the kept counts less those of the matches that were left out. Filters only leave out more.
If too few of the order survive, the search ranks as usual. A key is the base and the query's bytes; a fingerprint only says whether to look.

It runs a query on slots that the search would not read. So only listed kinds of node are kept, none of which can fail on a listing, and a lead is kept only by a search whose filters leave an eighth of the base.

## What each change gains by itself

| Change | Time |
|---|---|
| Reuse, where a third of the searches repeat by Zipf's law | 0.85 |
| The same on the real adverts' mix | 0.98 |
| What it costs a search that it cannot help, with nothing ever kept | 1.011 |
| A ring with a price that follows use, and sparse runs as lists, in place of Caffeine with a fixed price. It was one run, on shared cores. | 0.94 |
| An eighth of the heap, not a sixteenth. A tenth was chosen. | 0.97 |
| Listing crowded words a byte at a time, with AVX2 | 0.98, on both made-up and real text |
| Fetching 192 bytes of a text ahead of a phrase, not all the rest | 0.97 on real text; 64 bytes and 512 gave less |
| One base's numbers for facets, whichever bases have matches | 0.96 with ten bases, and 15 kB allocated for 24 |

All together, on a seed that nothing was tuned to, against the same build with reuse and listing by bytes off. Each is one run of a million searches from an empty start, or half as many on real text:

| Mix | Before, µs | After, µs | Ratio |
|---|--:|--:|--:|
| Everyday | 23.0 | 22.3 | 0.97 |
| A third repeat | 24.0; 26.7 | 21.2; 22.4 | 0.88; 0.84 |
| The same at 800,000 listings in four bases, with a heap of 3 GiB and 300,000 searches | 66.6 | 57.6 | 0.87 |
| No search repeats, though words do | 24.5; 24.2 | 23.8; 23.7 | 0.97; 0.98 |
| Real adverts, on a seed that was tuned to | 52.7 | 50.8 | 0.97 |

**The goal is not met.** A second million searches did no better on the everyday mix: 0.97 again. A base serves over ten million, which was not measured.
In the everyday mix, 4.7% of searches found their whole query, and fell from 67 µs to 35. Another 3.3% found their lead, and fell only from 65 to 60, since filters, and facets that they narrow much, are worked out anew.
The rest took 4% longer in that one run, against 1% with nothing kept. The entries may push the index out of the caches; that was not looked into.

**Facets over several bases** were counted under the numbers of the largest base *that had a match*. With a radius that changed from search to search, and each change threw away the other bases' translations: 12% of a server with five bases.

## What failed, and wrong guesses

- **Caffeine.** It admits by frequency, so a newcomer was worked out and dropped at once, again and again: 7.5% of the thread went into keeping. By its rules it would also hold a replaced base's entries for minutes.
- **Setting the room aside** in the heap's budget did not fit it. The entries are behind one soft reference instead.
- **Small bases.** With 4,000 listings and short frames, cold caches made every search look dear, and looking up was a fifth of the kernel. Bases under 16,384 slots are left alone.
- I expected most from the mix with repeats. But two thirds of its repeats have a radius, and are cheap already.
- **Summaries gathered in a vector** in place of masks: 1.04. **Counting bits without vectors:** 1.01. **A loop by word for sparse runs:** 0.985 and 1.00, so it was dropped.
- **Translating a base's keywords in one loop** before adding them: 0.993 with four bases. **Calling a search cheap up to 14 or 20 µs,** not 6, and **a lower cap on the price:** 0.99 to 1.01.
- **Reading the CPU clock a tenth as often:** 1.00, although the profile gave it 1.8% on real text. **More inlining** on a server: 1.00.
- `IndexBenchmark`'s table by shape had given each search another's time, ever since frames ran in order of likeness. It is mended.

## Leads

- **Large servers gain little.** 800,000 listings in five bases took 74 µs, or 18.6 for each 200,000, since every base spans the whole map. If folds cut bases by place, a radius would read one or two.
- **Real adverts** cost 48 µs. Phrases without a radius are 2.4% of those searches and a third of the cost. They read 100 texts for each search of the mix, of which 91% match; the 18% that have the anchor twice take four fifths of the lines. An unscored phrase could stop at its first match.
- Facets are 63% of what a search costs once its whole query is known. Counts as of a recent view would leave fewer dead matches to subtract.
