# Points in time, slices, lookups and fuzzy completions

**Problem.** Feeds, sitemaps and search boxes that move from OpenSearch use these, and each was a 400. The options below were weighed, and not timed.

| Feature | Chosen | Rejected |
|---|---|---|
| Point in time | A scroll's pinned view, named by an id that has no search. The lowest bit of the view's id says which kind it is, so clearing all scrolls ends no point in time. | Old versions in hits, which would break the second promise. A list of open ones, since only clients hold ids. |
| Its scores | The statistics' version is in the id. | The newest, which would move pages by `from`. A scroll's extract needs the search, which is not known yet. |
| Slices | A hash of the id. | By groups, which split, or by a field, which edits change. |
| `terms` lookup | The parser says what it lacks, and the router reads it as a get does, so scopes apply. | A preliminary search, which knows one index, and may lack a listing for 2 s. |
| `terms_set` | One filter that compares a count with a script. | A `bool` for each possible count, whose size is the square of the terms. |
| Fuzzy completion | One context for each length that an input can share with the prefix, in the same preliminary search. | Ranking by weight alone, which is not OpenSearch's order. |
| Phrase suggester | Term suggesters' options, and one count of the runs of words. | Counting uses of words, which no server keeps. |

Generated requests were compared with OpenSearch 3.5. It corrected two guesses: `max_errors` is 0.5 by default, and with `unicode_aware` only ASCII counts as shared.

The first fuzzy completion built an automaton for every length, and took 770 ms for 45 characters with two edits. Asking first which lengths have inputs brought that to 183 ms, on a cold cluster of three cores. OpenSearch took 19 ms.
The first phrase suggester listed every phrase, and refused nine misspelled words. It now keeps only the best starts that go on alike.
