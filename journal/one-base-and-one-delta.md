# One base and one delta

## The problem

Every search read three segments: a base of 200,000 listings, a base of about 4,000 and a delta of about 190. The last two cost 5 to 6 µs of 40,
and that would not shrink as the base got cheaper. The delta had a form of its own, with no frequencies, so every quick path needed a slow twin.
A cover read up to four more segments. A prototype with one space of slots paid 4% for 4,000 appended listings, but never appended beside a reader.

All figures are thread CPU on a busy machine, where one run differs from the next by up to 30%. Ratios of searches come from variants that took
turns in one process on the same searches, and are good to about two points. Costs of building come from two processes side by side.

## Options

| For 4,000 fresh listings | Added to the base's cost | Why, or why not |
|---|---|---|
| A small base, and a delta of 190 | 25 to 27% | As before, but measured with the new delta |
| Only a delta of 190 | 9 to 10% | The large base would be folded every 20 s. This is the fixed cost of any segment. |
| **One delta of 4,000, in the base's layout** | **16 to 18%** | Chosen. A sorted base of the same listings costs the same. |
| Appending to the base itself | About 6%, estimated | Not built |

Appending to the base would save about 2 µs more. But the base would have to leave its checksummed file for anonymous memory, and nine structures rest on its
never changing: boxes, bins, keywords numbered in order, the sorted dictionary, impact order, tie leaders, pair lists, joint columns and phrase postings.
Each would need a second case for appended slots. It is the next step if 2 µs comes to matter more than that.

## The design

A delta's terms are off the heap, in the cells, entries and units of a base, and the same classes read both. One thread appends while others read, with no lock:

- A new posting's slot is above all that any snapshot shows, and every match is limited to the snapshot's slots.
- A posting is written before the count that leads to it. A full entry is copied, and no memory is used twice.
- A search reads an entry's header once. A peak that rose between two reads could make a bound too low.
- A delta takes its paired terms and average length from its base, so common phrases are as quick in it.

Bins are cut from the values so far, and again each time the delta grows by a quarter. Slots have no order of place, so a radius scans two bytes for each.

A restart would have had to index about 20,000 listings again, against 1,200. So every 1,024 listings of a delta are also written to a small file that only a restart reads.

## What each change gains by itself

| Change | Before | After |
|---|---|---|
| One delta, and no small base: a search, over the base alone | 1.26 | 1.17 |
| Standby split by owner, with one delta each: a cover beside the server's own search | 1.41 to 1.59, on the old kernel | 1.34 to 1.41 |
| No small folds: folds and the collector for one edit's three copies, over 17,000 edits | 1,099 µs | 634 µs |
| Room foreseen, not doubled: a delta's bytes for each listing | 12.9 kB | 8.3 kB |
| No postings while a load is unsearched: the indexer's µs for each copy | 104 | 55 |
| All of it: µs to load one copy, settled, in two runs. Bases gained pair lists meanwhile. | 207, 188 | 189, 147 |
| A move reads the old slot: µs, with the `english` analyzer | 130 | 43 |
| The same with the standard analyzer | 35 | 33 |

## The roofline

A cache line costs 10 to 17 ns here however it is fetched. A search has about ten terms, and each takes a cell, a header and at least a line of postings in each segment:
30 lines, or 0.4 µs. With 2% of the base's work, the floor for a separate delta is 0.8 µs, and it takes 2.7. Of its 18 points, lookups take 3.9, compiling clauses 3.9,
matching 4.6, ranking 3.5 and facets 2.5.

A cover's floor is a twelfth of the work and two such segments, about 12%. It takes 25 to 30% in the standby base and 10% in the standby delta. **The aim of 15% is missed.**
What is left is spread as above, and would need clauses that are compiled once for all segments.

Loading a copy must look up 300 terms, at two lines each, and invert 400 tokens once: about 35 µs. It takes 41 to 55 to store, and the rest is three levels of folds and the compiler.
A sixth of it all is Linux zeroing fresh pages.

With 4 KiB pages, for files and heap alike, a search took 1.09 and 1.21 times as long.
On one core that searches kept 60% busy, a fold of 200,000 listings took 7 to 18 s, and a frame's p99 went from 7, 10 and 23 ms to 12, 26 and 24.

## What failed, and wrong guesses

- I expected the shared layout to make a segment nearly free. Half of a delta's cost does not depend on its size.
- I expected appending to cost 15 µs a listing. It cost 90, against the old delta's 55. Adding 64 listings to one delta at a time, and deeper inlining, gained nothing.
  Loads got cheaper only by leaving postings out until a search needs them. So a load under searches still costs the indexer's thread twice what it did.
- Sparing a move its analysis gains nothing with the standard analyzer: 300 spellings are 600 cache misses. A move still costs each member about 125 µs before folds.
  The third member could keep its slot and change only the role, but roles are in the checksummed file.
- Four standby shelves each saw a quarter of a load's writes, took them for calm, and folded too often. They now share one rate.
- What was harmless in 190 listings was not in 4,000. Without tie leaders `match_all` took 110 µs against 17. A wildcard that starts with `*` took 22 ms in the delta,
  by walking its terms in byte order, and takes 4 in order of arrival. That is still 1 ms more than in a small base and a small delta.
