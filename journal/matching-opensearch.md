# Finding wrong answers, and the `jobs` analyzer

## Differential testing

Five reported faults were each one case of a kind. Sending generated requests to Evenkeel and to OpenSearch 3.5 found the rest.

| Kind | Generated | Differed before | Cause |
|---|---|---|---|
| Date bounds | Each spelling of 60 formats, as `gte` and `lte` | Every bound with a time but no fraction | `java.time` fills in the smaller units as zeros while it resolves a text. The written fields are now read unresolved. |
| Phrases with synonyms | 500 searches over 8 analyzers | 37 | Each spelling had its own weight. OpenSearch gives them one, and adds their frequencies: that is `Node.AnyPhrase`. |
| Metadata fields and cursors | 259 searches | 107, some only in being refused | A name that the mapping lacked was always taken for an unmapped field. |

**Synonyms of several words.** A second round had 2,500 searches for each seed, dense in stop words and overlapping synonyms, and 68
differed. Stop words were the suspect, but the 35 that differed only in scores had other causes:

| Cause | Fix |
|---|---|
| A match counted once for each way to end it, as with `new york` and `new york city` | `Spellings` counts only the shortest end. |
| The older `synonym` filter stacks a term twice, and OpenSearch counts it twice | Terms at one position are no longer made distinct. |
| With such a synonym, `match_bool_prefix` completes the last word even if a space follows | The same here. |

Those that differ in matches were judged by a script that writes out every spelling and looks for it in the texts. In all 59, over two
seeds, OpenSearch was wrong and Evenkeel right. Its span queries drop or misplace a stop word's position, and never retry a longer
synonym. `SynonymPhrasesTest` has the four smallest cases. In 14 of about 950 phrases both are wrong alike, because Lucene's filters have
already lost a position or a path.

**`date_histogram`.** `missing` and several values were wrong guesses: 1,500 searches around changes of the clocks showed other causes.
With an interval of 90 minutes, a time in a repeated hour was rounded to before an earlier time's bucket. And `hard_bounds` are rounded
without the `offset`. `TimeRounder` now rounds by arithmetic between changes, and none of 3,000 searches differs.

**Zone names.** The first fix listed the names that the JDK misreads, such as `BST`. A test that printed and read back every zone
then showed that Puerto Rico's `AST` and Arizona's `MST` were an hour out in summer too. So the list was replaced by a rule: a name
means its own offset. OpenSearch refuses most of these names, but listings that use them were already stored.

## Scripts without spaces

| Option | Verdict |
|---|---|
| One term for each character, as `standard` does | `調理師` (cook) would match `看護師` (nurse) by their last character. |
| Lucene's `CJKBigramFilter` | A lone character is not found inside a longer run. With unigrams on, a query becomes a graph, and it lacks Thai. |
| A dictionary, as in Kuromoji | Megabytes for each language, and the listing's language must be known. |
| Characters and pairs in listings, pairs in queries | Chosen. It costs two terms a character, and `jobs` needs a second form for queries. |

Words are split first and folded afterwards. Folding the whole text first would turn `Java™` into `javatm`. Marks are dropped only in
scripts whose writers often leave them out, because in Japanese or Hindi a mark makes another letter.

## On real listings

Three snapshots of New York City's [job postings](https://data.cityofnewyork.us/City-Government/NYC-Jobs/kpav-sd4t) were
loaded with `evenkeel load` into four servers and into a one-shard OpenSearch 3.5. Both got the same searches, made from
the listings' own words: matches, phrases, boosts, filters, a radius, exclusions and sorts, each with two facets.

| Snapshot | Listings | Searches | Different match sets, totals, facets or sorted pages | Top-ten overlap, by either client | With ties broken by `_id` on both sides |
|---|---|---|---|---|---|
| 2015 | 2,558 | 400 | 0 | 91.0% | 99.5% |
| 2019 | 386 | 392 | 0 | 94.4% | 99.6% |
| 2026 | 2,108 | 400 | 0 | 90.4% | 99.9% |

Most jobs are posted twice with the same text, so scores often tie. OpenSearch breaks a tie by the order of indexing and
Evenkeel by the id's hash, which accounts for most of the gap.

```sh
node compare.js $EVENKEEL $OPENSEARCH jobs /tmp/searches.json
./mvnw verify -Dit.test=PeerComparisonIT -Dcompare.searches=/tmp/searches.json \
  -Dcompare.evenkeel=$EVENKEEL -Dcompare.opensearch=$OPENSEARCH -Dcompare.index=jobs
```

## Speed of single requests

`node time.js URL,URL LISTINGS` times requests by id through the JavaScript client, on listings of 400 words. Each engine had
three nodes and three copies, on the same seven cores of a 32-core machine that other work kept overloaded. So the
figures are rough, and the client's own time is in them. Each cell has three alternating rounds of 2 s, at commit `7d0a92f`.

| Request | Listings | Evenkeel p50, ms | OpenSearch p50, ms | Evenkeel p99, ms | OpenSearch p99, ms | Evenkeel per second, 16 clients | OpenSearch per second, 16 clients |
|---|---|---|---|---|---|---|---|
| Get | 10,000 | 0.7, 0.8, 0.8 | 1.2, 1.4, 0.9 | 2, 2, 2 | 3, 3, 2 | 8,692, 7,982, 9,552 | 7,446, 6,743, 6,893 |
| | 100,000 | 1.0, 0.8, 0.7 | 1.0, 0.9, 0.9 | 3, 2, 2 | 3, 2, 2 | 5,962, 6,595, 9,295 | 4,933, 6,800, 7,719 |
| `_mget` of 10 | 10,000 | 1.0, 1.1, 1.1 | 2.4, 1.9, 2.1 | 3, 3, 4 | 5, 4, 4 | 4,221, 4,221, 4,586 | 2,559, 2,645, 2,993 |
| | 100,000 | 1.4, 1.4, 1.0 | 2.2, 1.2, 1.3 | 4, 4, 4 | 4, 3, 3 | 3,363, 4,287, 4,173 | 2,841, 3,233, 3,570 |
| Index | 10,000 | 6.6, 8.0, 6.8 | 7.1, 6.8, 6.4 | 16, 21, 25 | 15, 14, 17 | 1,163, 1,129, 1,033 | 792, 778, 1,040 |
| | 100,000 | 4.4, 7.0, 5.1 | 6.6, 5.5, 5.0 | 20, 27, 16 | 14, 14, 10 | 1,278, 945, 1,113 | 895, 938, 1,131 |
| Update | 10,000 | 7.4, 9.3, 7.4 | 7.1, 5.1, 6.2 | 17, 18, 16 | 19, 9, 9 | 1,020, 972, 1,115 | 819, 1,006, 1,030 |
| | 100,000 | 6.4, 5.9, 7.6 | 6.7, 7.3, 6.4 | 12, 10, 16 | 13, 13, 10 | 1,272, 1,255, 1,027 | 1,001, 881, 969 |
| Index with `refresh=true` | 10,000 | 14.5, 16.8, 13.0 | 35.9, 24.4, 35.1 | 68, 66, 32 | 74, 65, 111 | 325, 325, 338 | 57, 84, 61 |
| | 100,000 | 13.6, 13.7, 14.2 | 34.7, 33.8, 26.6 | 36, 37, 36 | 155, 76, 76 | 387, 356, 354 | 71, 60, 65 |

A lone write can be about a millisecond slower, with a longer tail, because it takes a second round trip. It is acknowledged only once
every copy has applied it, which [keeps searches complete](acknowledging-writes.md) while a leader is frozen.

## The REST tests that do not pass

- **573 are refused**: a step got a 400 that names something as unsupported, even if the test expected a 400. Mostly it is a field
  type such as `ip` or `unsigned_long`, often in a set-up that a whole file shares, or a query or aggregation.
- **66 differ**: the words or type of an error, counts of shards and replicas, default settings, `_cat` columns, the order of tied hits, and scrolls that must be
  snapshots or be gone once cleared.
- **84 are skipped**: the test is for other versions, needs a feature that the runner lacks, or turns refreshes off.
