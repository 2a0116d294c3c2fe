# Lucene over the base, or beside it

**Problem.** The kernel has no clause for fuzzy terms, prefixes, wildcards, keyword ranges or slop. Lucene has them all, and needs a reader.

## Options

- **Its own index beside the base.** That is what 47c6f86 had, and the tests' `LuceneReference` still builds one. Every copy is indexed and merged twice.
- **A `LeafReader` over the base** (chosen, ed7928c). It has only terms, positions and norms. Lucene runs one leaf of a query, as the last clause of the
  kernel, so it is asked only about what a radius and the filters left. Sorts, facets and function scores are the kernel's alone.

200,000 listings of 400 words, 12 searches of each kind without a radius, in ms, at de525d6. Lucene's column includes putting every match in a map, which
flatters the base where there are many. All 960 answers agreed.

| Search | Over the base: mean, median | Lucene's own index |
|---|---|---|
| Fuzzy, two edits | 9.6, 8.3 | 13.6, 15.0 |
| Prefix of three letters | 12.0, 8.2 | 25.0, 18.1 |
| Wildcard | 4.6, 3.6 | 7.4, 5.1 |
| Phrase prefix, which the kernel runs | 46, 6.2 | 12.0, 12.4 |
| Phrase with slop 2 | 118, 6.4 | 50, 1.8 |
| Indexing a listing, µs, with making it | 0 more | 350 to 370 more |

A second index would more than double the cost of a write, and bring back the refresh that kept deletes in totals. It is better only for phrases that the pairs
do not help: a base has no positions in its postings, so each candidate's text is read.

Slop and short lists of completions have since moved into the kernel: see [their figures](costly-queries.md#slop-and-prefixes).
