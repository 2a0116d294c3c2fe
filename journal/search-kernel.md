# The search kernel

All figures are CPU µs per search from `IndexBenchmark`: one thread, 200,000 listings of 400 words, 20
writes a second. The machine's 32 cores had a load average of 30 to 170 throughout, so only runs made
at the same time compare well.

## The problem

Every server answers every search. With Lucene alone (bdebb94, and still `--lucene`) the full job cost
1,669 and 1,913 µs. A search with a radius and no words cost 1,300, nearly as much as any other.

## Options

- **Bitmaps per Lucene segment.** Not built. A search would look up each of its terms in each of 10 to 25
  segments, and every merge would throw away what had been derived, phrases included.
- **One numbering for the whole index, kept through merges** (9e7a65e, chosen). Documents carry a serial,
  by which a merged segment is mapped back to slots. Cached values are extended rather than replaced.
  The price is that a value derived after a merge may lack a document that an older view still sees. Each
  value records the oldest edition it is right for, and older views go to Lucene.
- **Slots in date order**, as in the first trial. Three quarters of job searches have a radius, and a
  city is a few percent of the listings, so slots go by place. Date order comes from bins instead.
- **Deriving everything at each refresh** against on first use. The corpus has 200,000 words, so first
  use, under a bound.

## The first steps

| Change | Full job | Simple mix |
|---|---|---|
| First kernel: one form of postings at 16 bytes per run of 64 slots (never committed) | 187, 215 | 207, 244 |
| Rare terms at 2 bytes; cached range bitmaps; skip a field that cannot win (9e7a65e) | 141, 163 | 203 |
| Loose bounds for rare terms; ids from the table; repeated answers; no segments on the heap (0257d38) | 115 to 138 | 194, 231 |
| Bitmaps only for terms that are searched often, run beside the row above (127 and 184) | 119 | 173 |

### Wrong guesses

- The estimate on paper was 30 to 40 µs. It counted instructions. The profile is flat and is nearly all
  cache misses: hashes for ties, lengths, ids, the cache's own nodes. Transparent huge pages gave 8%
  (119 to 110).
- An exact bound for a rare term costs as much as scoring it. The term's weight is the bound now.
- Lucene's scores were taken to be a function of the query. Its rewrite regroups sums, which the property
  test caught as a difference in the last bit. `StableSums` fixes the grouping for the Lucene path.
- The compiler treated any node that it did not know as a filter. A phrase prefix, added later, scored 0
  until a comparison with OpenSearch showed it (ecdd671). Unknown nodes now go to Lucene.
- Covers were expected to cost an eighth of a search. They cost 895 µs, because the standby cache could
  not hold bitmaps of 400,000 slots and kept evicting phrases. With lists, and more room, they cost 86 to
  95 (1897170). On Lucene alone they cost 1,880.

## From 65 µs to 40

The kernel was still 45% of a server's CPU in a cluster, and the simple mix was three times its target.
The figures above (119 and 173) are from a busier machine. These pairs ran side by side, on seeds that
nothing was tuned to. *After* also has the JVM's lower inlining limits, which probably account for a tenth.

| Searches | Before (3de0f46) | After (28dc5f6) | p99 before | p99 after |
|---|---|---|---|---|
| Job, seeds 41 to 43 | 65, 71, 65 | 38, 43, 38 | 398 to 457 | 203 to 239 |
| Simple, seeds 41 to 43 | 103, 108, 131 | 41, 46, 49 | 538 to 689 | 173 to 224 |
| Never repeated | 71 | 41 | 424 | 202 |
| 280 writes and 2,500 searches a second | 71 | 45 | 381 | 287 |
| Job, with 24 MiB read between frames | 62 | 38 | 370 | 199 |

The goals were 60 and 40, so the simple mix misses by a sixth. In a cluster of twelve, the search threads
fell from about 150 µs a search to about 90. The steps below are single runs on seed 1, at different
times. Profile shares say more than their means.

| Change | What it did |
|---|---|
| Weightiest matches first; a bound for each word of a list; a heap that reads a hash only on a tie; finer bins at both ends (be6ae16) | Ranking fell from 35% to 21% of the job mix. Simple searches with over 20,000 matches went from 192 µs to 105, and by date from 129 to 39. |
| Cached radii; hot values skip Caffeine; facets list only the values that occur (32292df) | Radii fell from 7% to 4%, and choosing buckets from 4% to 1.5%. Finding values stayed near 8%. |
| Lexicons; a filter for each small segment; facet codes of 4 or 8 bits (c4f5d50) | The simple mix went from 98 to 61. |
| Less inlining | 63 to 55, and the kernel's compile time from 7.7 s to 4.4, by naming 26 methods. The JVM-wide limits then gave the same (49.7 against 50.3), so no list is kept. |
| Searching a long list for a few words (28dc5f6) | Matching fell from 17% to 14% of the simple mix. The means did not differ. |

### Terms that the cache lacks

After the first step these were 23% of the job mix and 47% of the simple mix. Counting them showed why:

| Listings with the term | Under 32 | 128 to 511 | 512 to 2,047 | 2,048 to 8,191 |
|---|---|---|---|---|
| µs for a miss, simple mix | 35 | 50 | 90 | 183 |

That is 2 µs for each segment, and several cache misses for each posting to put it in slot order. The
description has 58 million postings, 116 MB as lists, and the cache has 92 MiB for everything.

| Option | Result |
|---|---|
| A cache three times as large | 61 µs on the simple mix, in a long run. It takes 120 MiB more heap, and a server must fit in 1 GB. |
| All postings on the heap, with no cache | Not built. On paper 155 MB, and twice that while renumbering. |
| A mapped file | Not built. Every page touched would count as resident. |
| **A file read with `pread`** | 61 µs with no more heap, and 41 to 49 after the later steps. |
| Fewer segments | Not tried. It would save only the 2 µs each, and costs merges. |

A lexicon is not free, and the first rule for writing one was wrong. It wrote one whenever misses had cost
a third of it, and the standby index followed. With 400 writes and 300 searches a second, that was 31% of
a server's CPU, four times its searches: a cold cache makes misses look permanent. Now a common term
counts as a rare one, the account lapses when the index grows by 0.25%, and standby waits for calm writes
(4f918f1). A start under load still pays for it together with the JIT, so warming up takes longer. Twelve
servers took 125 s before that change.

### Renumbering

The first searches of a new table spent about 100 ms on columns, and more on terms, while all others
waited. The indexing thread now derives the most used values first, and the last table keeps its own for
600 ms. With 700 writes a second, the slowest search of a run took 20 ms. Servers that were loaded together
also reached the same threshold together, so it now varies.

### The first covers

When a neighbour died, p99 rose three to five times. A one-off variant of the benchmark warmed the standby
kernel as a server does and then timed covers, in lots of 500:

| Mean µs, and p99 | First lot | Second | Sixth | Twelfth |
|---|---|---|---|---|
| Before | 286; 4,686 | 171; 1,905 | 137; 1,708 | 94; 1,175 |
| With a standby lexicon, and a third less cache (db66a8d, 4f918f1) | 214; 5,517 | 118; 2,503 | 62; 754 | 77; 709 |
| With phrases warmed first (302e901) | 142; 2,601 | 66; 769 | 40; 279 | 27; 141 |

Terms were the suspect, and the tail was phrases. Each is too seldom used to make a list ordered by uses,
and costs milliseconds. A lasting cover, measured before its lexicon was finished, cost 59 µs against 68.

### Phrase prefixes

A tree of unions kept one of Lucene's enums open for each completion, and merged them all at every listing. Now one enum reads the completions in turn, and keeps positions only where the earlier words
occur (7b22669). On 200,000 listings, with twelve searches each and the same totals and scores:

| Letters of the prefix | 1 | 2 | 3 |
|---|---|---|---|
| Before, ms | 1,931 | 150 | 79 |
| After, ms | 181 | 30 | 52 |

### More wrong guesses

- A posting was put at 10 ns to read from Lucene, and so a lexicon at not worth building. It was 50 to 100.
- Bitmaps for every hot term looked free. One takes the room of dozens of lists, each of which then misses.
  A term now needs more uses the shorter it is.
- Keeping a word in a register while spreading a list was no quicker than the plain loop.
- A cheaper hash for repeated searches saved a third of the hash's 4%, not most of it. The cost seems to be the first reading of the plan.
- Reading 24 MiB between frames was meant to imitate a server's cold caches. It changed little on this
  machine, where other work already empties them.

## What remains

| Share of the time, seed 44 | Full job | Simple mix |
|---|---|---|
| Scoring, ranking and building hits | 31% | 39% |
| Matching | 18% | 20% |
| Facets | 13% | 7% |
| Finding cached values | 12% | 7% |
| Adding newer listings to terms and phrases, from Lucene | 9% | 16% |
| Reading lexicons | 2% | 6% |
| Deriving phrases, radii and the rest | 6% | 1% |
| Compiling the query, the hash for repeats, and the rest | 9% | 4% |

No method has over a tenth, and most of the time is cache misses. A quarter of job searches have no radius,
and take about half of it. Not tried:

- **A threshold from the router.** It could save part of the first row only, and nothing gives one before
  the servers have answered. Each server is already asked for only about seven hits.
- **The Vector API.** The loops that it suits are under a tenth, and the JIT vectorizes them.
- **Answers kept across refreshes.** 4% of the first 10,000 searches repeat, and weights change with the
  statistics.
- **A second lexicon for the newest listings,** which would remove most of the fifth row.

## Tests

`KernelAgreementTest` compares the two paths on random plans, in old and new views, across merges and
renumberings, and with several threads. `PlanAnswersTest` compares both with a plain scan. Four bugs were
planted: no oldest edition, an unscaled bound, no floor after a second move, and a scan that overwrites
a newer change. The last survived, so `ReconciliationTest` was added, which catches it. `LexiconTest` covers terms
that come from a lexicon. After the second round of changes, 25 seeds of the first two passed, and so did
about 36,000 answers of the benchmark at full size, against Lucene's, through renumberings.
