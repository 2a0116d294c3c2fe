# Plans that need nothing from the server

## The problem

Every server answers every search. Parsing a search takes about 15 µs when warm, and a server's whole
budget is 67 µs, so parsing on each would spend a fifth of it on work that is the same everywhere. A
score also must not depend on which server holds a listing, or a move would reorder results.

## The choice

The router turns a search into a `Plan`. Text is analysed, dates are resolved, and each term carries
its BM25 weight and its field's average length. Servers need no mapping and no statistics.

Two other designs were rejected by reasoning, and not built:

- **Sending the JSON and a statistics version.** Every server would hold every live version of
  100,000 frequencies, and would refuse a search whose version it lacked.
- **Sending Lucene queries.** They have no wire form, and the bitmap kernel would have to take them apart.

Lucene still analyses the text and parses the query-string syntaxes. Its output is converted to nodes.
A plan that needs no scores is stripped of its weights, so equal filters stay equal when the
statistics change.

## Queries that look at the index

OpenSearch expands a fuzzy word or a phrase's last prefix to at most 50 terms per shard. That makes a
listing's match depend on its neighbours. Expanding on the router, from the published terms, would be
independent of placement, but would miss rare words and any written since the last recount. So servers
match every term that fits, and only the weight comes from the published terms.

On 2,108 New York City listings and 60 searches taken from their text, the two gave the same totals
for every fuzzy search, and for all but one phrase prefix, where OpenSearch found 1,825 listings and
this found 1,973.

It has a cost. The first phrase-prefix query was a `MultiPhraseQuery` of all completions, and took
96 to 130 ms of CPU on 120,000 listings against OpenSearch's 10 to 13. Two thirds of the samples were
in Lucene's union, which visits every member at every match. A tree of unions of 16 (df8baff) brought
it to 74 ms. The rest was taken to be the reading of postings. [It was not.](search-kernel.md#phrase-prefixes) Fuzzy searches spent nearly half
their time building three automata per word, field and server; the same commit builds only those that
are needed and caches them.

## Facets

A server returns up to 100 values, where OpenSearch returns 25 for the default size. Merging drops
none, so that relays can merge in any grouping. On the same listings, a one-shard OpenSearch gave a
wrong top ten for `agency` in 3 of 60 searches. In the one that was checked, it counted 21 where its
own answer with `size` 200, and this code's, was 23. The price is 30 µs to merge twelve full lists.
Writing one took 69 µs while it sorted all 300 buckets, and takes 10 µs with a heap.

## How it was checked, and wrong guesses

Answers recorded from OpenSearch 3.5 are replayed as a unit test. Of the first 213 searches, 208 agreed
at once. The rest showed that OpenSearch:

- rounds a range bucket's bounds to `float` on a float field;
- scores a `terms` or `range` query on a boolean by BM25, although a keyword's `term` is constant;
- ignores `minimum_should_match` on a bool that has only `must_not`;
- can give an `exists` total (21) below its own number of hits (31) when a text field holds empty
  strings. That was not copied, and the search was changed to avoid OpenSearch's shortcut.

Two bugs escaped that test:

- The fuzz test found, after 58,585 rounds, that an aggregation on `_id` was taken for one on an
  unmapped field and failed on the servers. Unmapped names are now never sent.
- A profile showed the kernel answering phrase-prefix queries, which it did not know, as filters that
  score 0. The recorded searches and the fuzz test now run on both engines.

## Parsing on the router

Parsing is spread thinly over JSON (a fifth), analysis and dates (a seventh and a tenth), and removing
regular expressions and streams from it gained nothing measurable. So a router instead keeps its last
2,048 requests for each version of the statistics, unless they used `now` or highlight.
