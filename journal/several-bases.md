# Several bases, and what is left in the kernel

**Problem.** A server of 800,000 listings took 129 to 147 µs a search, and one of 200,000 took 44 to 52, against a goal of 18. **The goal is still missed, and on this machine the kernel alone takes more.**
Commit `8cf7919f` had also changed five things in the kernel without a figure.

**Method.** Frames of 200 plans were replayed over one base of 200,000 listings with five hits, or four of 800,000 with eight, and a delta of 3,000. The machine's load was 50 to 120 on 32 cores, and one build's time at 800,000 went from 47 to 71 µs with it.
Builds were JVMs that took turns on one core, and equal ones differed by up to 5%. So single changes were mostly switched frame by frame *within* one JVM, with each frame run in every variant. Equal variants then agree within 0.5%.
Builds and variants that searched the same files gave one checksum of a sample of their answers.

## Where a large server's time goes

One real server of 800,000 listings took 90 µs at 12,000 searches a second that never repeat, with 20 writes a second and next to no reading of hits. Its search threads took 72, and the kernel alone took 71 a few minutes later.
So frames, leases and waking hide nothing large. The rest of the 138 is probably four times the writes, the compilers after a restart, and [reading hits](hits-kept-by-servers.md).

| Part of the kernel, at 800,000 | % |
|---|--:|
| Matching | 36 |
| Ranking, and writing hits | 22 |
| Facets | 20 |
| Looking up terms, and binding clauses | 12 |
| Known matches | 5 |
| Reading plans, and the frame | 5 |

Searches without a radius are a third of the mix and two thirds of the cost.

## Roofline

On one core, a line from memory took 193 ns alone, 33 among eight, 14 among many, and 5 to 6.5 in sequence. Intersecting a cold bitmap of 30 kB took 3.2 µs in C, and 0.7 warm.
Touching each page first, reading it all first, or going across pages took 3.1 to 4.4. So a pass is bound by the core's bandwidth.
The [900 lines](cache-misses.md#roofline) of a search of 200,000 listings then take 6 to 13 µs, of 21. Neither fewer instructions nor more overlap gained anything below, which points the same way: **only fewer lines will help.**

## The five changes of `8cf7919f`

Against its parent it took 1.03, 1.04 and 1.02 times as long at 200,000, and 0.97, 1.02 and 1.01 at 800,000.

| Without | 200,000 | 800,000 | Kept |
|---|--:|--:|---|
| Passing over runs of up to ten words one word at a time | 0.968 | 0.976 | **No** |
| Two bitmaps in one pass | 1.005 | 1.013 | Yes |
| Counting a few matches' keywords straight in the lead | 0.994 | 1.010 | Yes |
| A search without a radius fetching its own lookups | 0.989 | 1.011 | Yes |
| Bounds on boxes that take no sines | Not measured alone | | Yes |

It also stopped reading wide bitmaps ahead. Putting that back gave 0.996 and 1.004. The loop by word had [already failed once](known-matches.md#what-failed-and-wrong-guesses). Its trip count is probably mispredicted in every run.

## What each new change gains by itself

| Change | Time |
|---|---|
| Tie-breaks read once, after the last segment | 0.988 at 800,000, in one pair of JVMs |
| A search by date begins in the newest segment, and bases with the same keywords share one tally | 0.976 together, the same way. Searches by date without facets, which only the first helps: 0.90. |
| A cover looks for no known matches | 0.961 of a cover |

With the loop by word gone too, on three seeds that nothing was tuned to:

| µs a search | `8cf7919f` | After | Ratio |
|---|---|---|---|
| 200,000 listings | 26.5; 23.0; 21.2 | 23.3; 22.9; 20.5 | 0.88; 1.00; 0.96 |
| 800,000 | 67.8; 66.2; 59.6 | 65.4; 62.0; 54.6 | 0.96; 0.94; 0.92 |

## Cutting bases by place gains nothing

A radius reads a little of every base, so we expected much from giving each base one part of the map. To find the most that it could gain, the same listings were loaded in order of place.

| µs of the mean search, in one run | With a radius | Without | In all |
|---|--:|--:|--:|
| Bases in order of arrival | 19.3 | 37.9 | 59.4 |
| Bases by place | 14.6 | 44.0 | 60.6 |
| The same, with no lookups in bases that a radius misses | 13.9 | 43.8 | 59.6 |

The likely cause is that bases in order of arrival are already cut by date, which a quarter of searches filter by and a quarter sort by. Cutting by place would also fold every listing once more, so it was not built.
It could still pay for ten bases, or where nearly all searches have a radius.

## Covers stay dear

A cover of 36,000 listings takes 11 µs, where a search of 200,000 takes 21. Its profile is as flat as a search's, and no method has over 7%. So a whole cover gets cheaper only by [fewer passes](trios.md).

## What failed

| Tried | Time at 200,000; in a cover; at 800,000 |
|---|---|
| Spreading only the part of a list's run that the candidates span | 1.007; 1.014; 1.005 |
| Reading a crowded word's points straight from their column | 1.005; 1.003; 0.996 |
| Matching a short list without a spare bitmap | 1.005; 1.003; 1.004 |
| Fetching all terms' lines within a radius together | 0.993; 0.995; 0.996 |
| The same with their marks | 1.007; 0.993; 1.004 |
| Fetching all terms' details for a few matches together | 1.006; 1.009; 1.011 |
| Fetching one line of an entry, not two | 1.007; 1.004; 1.002 |
| Fetching lookups segment by segment | 1.010; 1.017; 1.014 |

- **More room for known matches.** Over 700,000 searches at 800,000, none took 48.6 µs, 100 MiB took 46.5, and 1,200 MiB took 47.0.
- **Stopping a phrase at its first match**, and counting the rest only for listings that may reach the page, took 39.9 µs for 40.0 on real adverts, where phrases are 30% of the cost.
  Of 117 texts that are read for the mean search, 96 have the anchor once, and the others' bounds were so high that most of the saving was read again.
