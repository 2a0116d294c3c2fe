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

## The steps

| Change | Full job | Simple mix |
|---|---|---|
| First kernel: one form of postings at 16 bytes per run of 64 slots (never committed) | 187, 215 | 207, 244 |
| Rare terms at 2 bytes; cached range bitmaps; skip a field that cannot win (9e7a65e) | 141, 163 | 203 |
| Loose bounds for rare terms; ids from the table; repeated answers; no segments on the heap (0257d38) | 115 to 138 | 194, 231 |
| Bitmaps only for terms that are searched often, run beside the row above (127 and 184) | 119 | 173 |

## Wrong guesses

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

## What remains

The full job is within its target of 200 µs, before messages. The simple mix is three times its target of
60. Its listings are 400 words here, against 155 in the trial that set the target.

| Share of the time | Full job | Simple mix |
|---|---|---|
| Scoring, ranking and building hits | 44% | 44% |
| Reading terms that are not cached, and new listings into those that are | 16% | 34% |
| Finding cached values | 6% | 2% |
| Matching | 14% | 12% |
| Facets | 13% | 6% |

For the simple mix, the next step would be a bound for each run of a listed term. A term that is neither
very common nor often searched has none, so all of its matches are scored.

A renumbering takes the indexing thread about 180 ms, and the first searches after it spend about 100 ms
in all on columns. At 20 writes a second that happens every few minutes. Building the next table in the
background would hide it. The Vector API and a score threshold from the router were not tried: the
bitmap loops are under a tenth of the profile, and the JIT can vectorize them.

## Tests

`KernelAgreementTest` compares the two paths on random plans, in old and new views, across merges and
renumberings, and with several threads. `PlanAnswersTest` compares both with a plain scan. Four bugs were
planted: no oldest edition, an unscaled bound, no floor after a second move, and a scan that overwrites
a newer change. The last survived, so `ReconciliationTest` was added, which catches it.
