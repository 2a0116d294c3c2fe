# Reading only a search's query

**Problem.** A router took 110 to 119 µs a search, against a goal of 60. Parsing was 24% of that and packing 5%, and [four passes](router-cpu.md) had left no method above 3%.

**Method.** Two routers ran side by side on the same three or four small servers, without TLS, each under an open-loop client at 7,000 to 9,000 a second that checked only the status. The figure is the CPU of all threads but the compilers'. The machine had a load of about 45 on 32 cores.

## Options

| Option | Gain | Against |
|---|---|---|
| Parse from tokens straight into a packed plan | By estimate 12 µs | A second parser for the query language, with its limits and errors |
| Keep clauses by their bytes | By estimate 3%, less its cache misses | Half of all clauses never recur |
| **Keep all of a search but its query** | With the next row, 0.88 in each of three runs | A scan of the body |
| **Keep whole bodies too** | At most 1% more where a third repeat: 0.87, 0.88, 0.87 | |
| **More inlining**: 9 levels, 200 and 1,500 bytes | 0.94 in each of three runs | 9.4 s of compiling after a start, not 5.3. Java's own limits gave 0.92 and 0.94, for 13 s. |

A site sends a few pages with many queries: the same fields, sort and facets. So `QuerySpan` finds the query by brackets and quotes, and the rest is parsed once, by the usual parser, with `match_none` in its place.
That *template* is kept only if parsing it read no clock and no statistics, counted no other clause, and left the router nothing to do beyond one plan. A later search parses its query alone. If that needs more, such as inner hits, the same parse goes on as usual. After any error the whole body is parsed again, so errors are as before.

Both tables hold their entries weakly. An [earlier cache](router-cpu.md#what-each-change-gained) was dropped because the collector copied it; these are emptied by each young collection, and a few dozen templates are soon made again. A text is kept only when it comes a second time.
An entry names its schema, its statistics and the map's registry by identity. It first named the map's version, which in a large cluster changes ten times a second.

**The goal is not met.** Side by side, 94 to 99 µs became 83 to 87, and inlining should take that to about 80.

## What is left

| Part | Of the router, before inlining |
|---|--:|
| System calls and waking threads, much of it by the frame | About 27% |
| The query: its JSON, its nodes and their packing | 20% |
| HTTP and routing | 7% |
| Rendering | 5% |

Packed plans are not kept for whole bodies: by the profile that would save 1% where a third repeat. No other method of ours is above 0.8%.
Searches with `post_filter`, `highlight`, `search_after`, a `filter` aggregation, an alias's filter or parameters in the URL get no template, or one that seldom recurs.
