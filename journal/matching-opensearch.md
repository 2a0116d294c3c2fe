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
