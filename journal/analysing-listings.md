# Analysing a listing

## The problem

A written listing was analysed on the router, to check it and to find its placement words, and again on
each of its three servers, for the index and for the word counts. Checking one took about 80 µs, of
which reading its JSON was about 11. The rest was nearly all `StandardAnalyzer`, which decodes to
`char`s, runs a general Unicode scanner, and encodes each term back to UTF-8.

## Options

- **Analyse once and replicate the terms.** Not built at first. It would about double what is sent and logged,
  and a rebuild from the record store would need the analyzer all the same.
- **A fast path for ASCII** (d0b415e, chosen). `StandardTerms` applies the word rules to the UTF-8 bytes
  with one table, lowers the case in place, and hands each stretch with another character to Lucene.

CPU µs per listing, on one thread, as the median of seven passes. Each figure is one run, and old and
new runs alternated on a machine whose 32 cores had a load average of 70 to 90, so they are noisy.

| | Lucene's analyzer | Fast path |
|---|---|---|
| Check, benchmark corpus (3 KB) | 77, 88 | 40, 40 |
| Check, New York City listings (7 KB) | 217, 238 | 145, 132 |
| Add to an `IndexWriter`, benchmark corpus | 209, 302 | 204, 302 |
| Add to an `IndexWriter`, New York City | 434, 518 | 399, 373 |

Checking and counting words cost half of what they did. The guess that indexing would gain the same
40 µs was not borne out: on the corpus, no gain showed above the noise.

## Holding it to Lucene

`StandardTermsTest` compares the two on random mixtures of every character class that the word rules
name. Its first run failed, on a fault of Lucene's: a text that ends in half a surrogate pair gives no
terms at all. The fast path treats such a character as a separator and keeps the words. On 1.5 million
well-formed texts the two never differed.

## Indexing the same way twice

A rebuilt index must equal the first, and word counts must fall by exactly what they rose by. So each
field records the mapping version that added it, each listing records the version that checked it, and
a listing never uses a later field. For the same reason `ignore_above` cannot be changed, although
OpenSearch allows that.

## Analysing once (a212851)

The first option above was built after all, without the logging that it was refused for. The router's result, `AnalysedListing`, travels
packed beside the write, from the router to the leader and on to the followers. It is held until the entry is applied, and the index and
the word counts both read it. It has each field's distinct terms once, and the text as indexes into them, so a delta looks up 250 terms for 400 tokens.

| CPU µs a listing, one thread, a busy machine | Check and pack, on the router | Analyse, as each member did | Unpack, as it does now | Source, bytes | Packed |
|---|---|---|---|---|---|
| Benchmark corpus | 46 | 37 | 2.8 | 3,193 | 3,206 |
| New York City, `standard` | 111 | 77 | 3.0 | 6,912 | 5,537 |
| New York City, `english` | 375 | 339 | 4.1 | 6,912 | 4,522 |

It saves four analyses a write, and doubles the bytes that followers are sent. [On a cluster](write-cost.md#a-bulk-load), with the changes to the delta,
the indexers' CPU fell from 222 to 126 µs a listing, and from 360 to 133 on real text. The network's rose by 43 and 51, part of which is other work that has
moved to that thread, and the router's by 7 and 20. So with the cheapest analyzer about half of the gain is paid back. We had expected a fifth.

| Still analysed from the source | Why |
|---|---|
| A move, a rebuild, and a write that a member reads back from a log | Storing the analysis would double the store and its log. |
| The version that an edit or a delete replaces, on its leader and its owner | The same. The leader remembers the words of recent listings. |
| A listing whose analysis is over three times its size, as with n-grams | Every limit on messages and queues is set by what clients send. |

Sending each term's hash too would save a member about 3 µs and add 2 kB, which costs as much. It was not built.
