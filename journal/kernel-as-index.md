# Making the kernel the index

All figures are µs of one thread from `IndexBenchmark`: 200,000 listings of 400 words, three hits. The machine
was a 32-core AMD EPYC VM at a load average of 30 to 120, or a 4-core VM of the same kind. Equal runs differed by a fifth, so rows
that are compared ran at the same time, and differences under a tenth mean nothing.

## The problem

The released kernel was a cache that searches filled from Lucene ([its journal](search-kernel.md)). Searches made from the listings'
own text keep bringing new phrases and terms, so it spent most of its time filling: about 1,000 µs of a server's CPU for each search at
the peak, and a minute or more of collapse after every start. A refresh also kept deletes in totals for up to 750 ms.

## The shape

- **Segments with their own dictionaries** (chosen), against one numbering of terms for the whole server. One numbering makes folds
  cheaper, since no token is renumbered. But it only grows, so it needs its own renumbering, and files would no longer stand alone.
  Not built.
- **A delta that is searched while it grows** (chosen), against a tiny base rebuilt after each write. Rebuilding was put at 3% of a core
  four times a second, and deletes would have waited for it. Not built.
- **No list of files and no record of dead slots.** A restart already compares every group with the record store, so it opens whatever
  files are whole and lets that comparison kill what is stale. Nothing is synced. The benchmark fell into this: it opened a folder
  without comparing, and disagreed with Lucene by a few duplicated listings until it did as a server does.
- **A move is an edit**, not a flipped bit. With a flip, a listing that moves in stays among the standby listings, and every later search
  pays a cache miss for each term in each such word. Adding it again costs about 70 µs once, roles never change, and the expiry of old
  roles could be deleted. The flip was not built. The price showed on machines: a burst of 29,000 moves set off folds on every server.
- **Lucene's queries over the base**, against its own index beside it: see [Lucene over the base](lucene-over-the-base.md).

## What the hardware allows

Measured with small C programs on the same VMs:

| | |
|---|---|
| A read at random from a mapped 470 MB file, when the next depends on it | 230 to 320 ns; 450 ns with 4 KiB pages |
| The same, independent, in a loop of 8 instructions | 6 to 15 ns |
| Reading 25 kB, one bitmap | 1.6 to 2.9 µs |
| Cache that one core can count on | About 1 MiB. At 8 MiB a read took 22 to 155 ns, with the neighbours' load |
| A mispredicted branch | 9 ns |

Counted for the mean search of the benchmark: 4,000 matches, 1,340 words of bitmaps, 1,000 postings of lists, 3,400 facet values and 800
bins, 370 postings scored, 106 points, 28 phrase checks and 25 tie-breaks. That is about 1,000 cache lines at 7 ns, 35 waits in a row at
280 ns, and perhaps 10 µs of instructions. **So the roofline is about 27 µs, and the kernel takes 42 to 51.** The target for a whole
server, 33 µs, would leave 6 for the network, hits and writes. Three tenths of the searches have no radius, and take seven tenths of the time.

## The steps

| Change | Mean | Beside it |
|---|---|---|
| A run of 4,096 slots at a time, with all sets in the nearest cache (ed7928c) | 99 to 104 | |
| Sets that span the segment; norms in the postings; tie-breaks read last; lookups fetched together | 73 | Measured at another time. These four were made together. |
| A broad facet counts what it leaves out; 255 bins for range facets | 73 | 79. "No words, anywhere, facets" fell from 930 to 420. |
| Loops that only fetch, ahead of the loops that work | 65 | 66: no gain, because of the next row |
| [`Unsafe` in place of `MemorySegment`](reading-mapped-memory.md) (all of these: 0aebb47) | 44; 54 | 55; 63 |
| Forcing the reads to be inlined | 41.5 | 43.7. The second 10,000 searches took 72 against 109. |
| Looking first at matches above 0.4, 0.75 or 0.9 of the ceiling, not 0.55; a first batch of 32, not 256 | 42, 49, 53; 47 | 44. None was kept. |

### Wrong guesses

- **The estimate on paper was 15 µs.** It counted instructions and took the 32 MiB cache to be ours. Going a run at a time kept the
  sets in cache, but made each of 49 runs wait in turn for its bitmap, its details, its norms and its tie-breaks.
- **Fetching ahead seemed useless.** Timing the two loops apart showed the working loop at 16 ns an item on data that was already in
  the cache. That led to the reads that were not inlined. Fetching ahead has not been measured by itself since.
- A host that disables speculative store bypass would have explained the profile. It did not: a C loop showed full speed.

## A second pass

Each figure is the thread CPU time of one build over another's, [run at once on one core](vector-api.md#method).

| Change | Time | |
|---|---|---|
| [Vectors](vector-api.md) | 0.86 | Kept |
| Binding with arrays in place of lists, and words before filters (91f399b) | 0.97, 0.96 | Kept. A search allocates 4.7 kB, down from 6.2. |
| Sorting a frame so that searches with a radius run together | 1.01, 0.97, 0.99, 0.99 | Dropped |
| Counting a one-byte facet column in the loop that reads it | 0.98 | Dropped: a second path for 2% |
| The same without fetching ahead | 1.01 | Dropped |
| Asking for one hit, not three | 0.97 | |

On an idle machine, taking turns on the unseen seed 1007, 4bc705f took 45.9, 42.4 and 45.8 µs, and 284273e1 took 39.5, 39.3 and 41.0: 0.86 for all of it.
The later build's load had left larger small segments (4,653 and 239 listings, against 1,502 and 60). A server's whole CPU per search at a
cluster's peak did not fall with it (80 to 106 µs, against 81 to 93), and why not is unknown.

### A threshold

The kernel took a value that the page is known to reach, and left out whatever sorts after it (1e741a1; `IndexBenchmark --threshold`).
The benchmark gave it the value that a first round on other servers would find.

| The threshold is | Like a first round on | Time |
|---|---|---|
| The server's own tenth hit | One server | 0.98 |
| Its own best hit | About ten servers | 0.93 |
| Just above its best hit | A hundred or more, if scores did not tie | 0.83 |

It was removed, and the first round was not built. That round doubles a search's trips through the cluster, and the tail of those trips is
what limits the rate. The last row is also out of reach for most searches: about 100 of a server's listings tie for its best score
when a search has no radius, so other servers' best is the same.

### No allocation

Nothing is allocated for a match or a posting. What is left is about 1 kB for the decoded plan, and 1.2 kB of clauses for each
segment. Removing a quarter of it, with the list handling around it, gave 3.5%. The rest would need pooled clauses that are bound again for
each segment, and a second reader of plans that works from their bytes. Binding and decoding are 12% of the kernel, of which over a third is
waiting for the terms' cache lines, so the gain is under 8%. It was not built.

## What remains

| Share | |
|---|---|
| Ranking | 24% |
| Facets | 21% |
| Matching bitmaps and lists | 20% |
| Binding the plan to three segments | 10% |
| Fetching term lookups | 9% |
| Checking phrases | 8% |
| Radii and the edges of ranges | 8% |

- A ranked search without a radius scores about 800 listings, of which 100 tie for the top. Lists have no peaks, so every match in a title
  is scored. A test on each posting's detail might save 4%.
- Facets read 3 columns for each match. One byte for a pair of small fields, such as category and job type, might save 5%.

## The first seconds

Uncompiled, the first 10,000 searches take 150 to 500 µs each. The JDK's ahead-of-time cache holds classes and profiles but no code, and
[did not help routers](router-cpu.md). So a server makes searches from its own listings and runs them before it takes its shares.
