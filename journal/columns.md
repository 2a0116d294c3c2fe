# Facets, places and ranges in the kernel

**Problem.** A server should answer a search in 15 µs, and the kernel took 40. By its profile, facets were 21% of that, phrases 9%, radii 6.5% and ranges 4%.
[Phrases](phrases.md#lists-of-pairs) have their own entry.

**Method.** `IndexBenchmark` with 200,000 listings, on a busy AMD EPYC VM whose speed drifts by a third. So two builds took turns on one core, round by round,
at the same 200,000 searches or more, and the bytes of their answers were compared. Ratios are good to about 2%. Shares are from async-profiler.

## Roofline

One core got a cache line every 6.5 ns in sequence, and every 10 ns at random. A search without a radius comes too seldom for its columns to stay in the cache.

| Counting | Lines | Floor, µs | Measured, µs |
|---|---|---|---|
| Category and job type by planes, for any number of matches | 3,100 | 20 | 34 |
| The joint column, for 2,250 scattered matches | 1,900 | 19 | 33 |
| A 16-bit column, for 32,000 matches, by listing them | 6,250 | 41 | 146 |
| The same, packed by vectors | 6,250 | 41 | 89 |

The last two rows are from a loop by itself. Facets are now within about twice their floor, and most of what is left can go only by reading fewer bytes.

## Facets

Which facets share a column?

- **All small fields, chosen at the fold.** The benchmark's three and one number's bin already need 17 bits, and real mappings have a dozen. A range facet's ends are not known at a fold. Not built.
- **One column for each set of facets**, as the prototype had. Four pages would then have two joint columns or more, each colder in the cache. Not built.
- **Each facet joins a segment's column once it has cost what joining does** (chosen). It takes no disk and adds nothing to a load. The standby shelf pays nothing until it covers.
  A segment never changes, so new values need no thought: they are in another segment.

Few matches are counted facet by facet, more in one table of joint codes, and from about nine in 512 slots by planes.
Planes count eight codes in a pass by inclusion and exclusion, which saves half of the `and`s.

| Change | Gain by itself |
|---|---|
| Joint columns and planes, with the largest counts found by vectors | Facets fell from 21% to 16% of the kernel |
| Buckets written from a table of glossary numbers, not from each value's object | Writing fell from 2.5% to 0.9% |
| Those two together | The whole mix 0.88. Facets added 68 µs to a search for all words without a radius, and then 36 |
| Wide facets packed by vectors, with 512 bits only | Any words without a radius, with facets: 153 to 139 µs. Too little to see in the whole mix |
| Histograms by fine bins | One common word with a histogram of salaries: 730 to 170 µs. Of days: 1,220 to 440, in separate runs |
| Fields with several values, fetched for all matches together | One common word and such a facet, at 60,000 listings: 373 to 136 µs |

What failed, for a 16-bit column and 32,000 matches:

- **Counting straight from the bits**, with no list, was meant to overlap work with cache misses. It took 106 µs against 116, and twice as long at 2,000 matches.
  I had guessed that memory was the cost. With a warm cache, finding a slot took 2.3 ns and counting it 0.5.
- **Reading ahead** in that loop took 117 µs.
- **Packing 16-bit lanes** is a fifth quicker than widening them first, but needs an instruction that some AVX-512 processors lack.
- **Packing with AVX2** took 119 µs warm, against 88 for a list. A table of shuffles took 53, and was not worth a third loop.

Counting planes a few runs at a time, to keep them in the nearest cache, gained nothing (1.00). Nor did dropping the loops that fetch columns ahead (1.00).

With AVX2 alone the whole mix takes 1.11 to 1.17 times as long. The worst kind is any words without a radius and with facets, at 1.36.

## Places

The prototype kept a second copy of each point in 4 bytes, beside 12 of coordinates and 8 of value. Halves of latitude and longitude would be 300 m coarse, which I put at
a fifth of an edge's points in doubt. So there is no copy at all: a haversine comes from the stored 8 bytes by three short series, 16 points at a time, and the same loop
bounds a box. That saves 12 bytes for each point, and the trigonometry at a write. The band left to Lucene's formula went from 13 m to 4.

Radii took 2.5 µs of the mean search and now take 1.6, though the delta has grown from 200 listings to 4,000. That is from profiles, since the delta changed at the same time.
I had not looked for the larger gains, which showed only in a file of what results pages send:

| One search, µs | Before | After |
|---|---|---|
| A bounding box around a city | 1,852 | 41 |
| The same with a word | 374 | 20 |
| Nearest first, of all listings | 2,376 | 45 |
| The same with a word | 547 | 44 |

## Ranges and order

There are 128 bins for 64, spaced as a cosine, so that the edge of "the last week" holds 0.8% of listings and not 1.9%. Reading edges fell from 1.3% of the kernel to 0.7%.
A sort now looks first within the range that its search asks for, which with fetching a range's bitmaps ahead, since dropped, gained 5% on searches with a radius and no words,
and nothing that could be seen in the whole mix.

## Built on demand

A thread of low priority builds the first and the last of these, while searches go on without them. The second fills up as texts are read.

| Structure | A segment gets it once | Heap for 200,000 listings |
|---|---|---|
| A *joint column* holds the values or ranges of a page's small facets side by side, and each also as a bitmap for each bit | The facet has counted as many matches as a base has slots | About 0.7 MB, and three at most |
| Postings for a longer phrase that is common, such as "paid time off" | The phrase has read half as many texts as the segment has | 100 kB, and 128 at most for each field |
| The letters of a field's terms | It has had a fuzzy search, which Lucene ran | 8 bytes for each term |

All start again after a fold, and Java takes the first two back if the heap runs short.
A search for a prefix or a range of terms first sorts the terms that are new in the delta since the last such search.
