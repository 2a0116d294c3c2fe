# Finding wrong answers, and the `jobs` analyzer

## Differential testing

Five reported faults were each one case of a kind. Sending generated requests to Evenkeel and to OpenSearch 3.5 found the rest.

| Kind | Generated | Differed before | Cause |
|---|---|---|---|
| Date bounds | Each spelling of 60 formats, as `gte` and `lte` | Every bound with a time but no fraction | `java.time` fills in the smaller units as zeros while it resolves a text. The written fields are now read unresolved. |
| Phrases with synonyms | 500 searches over 8 analyzers | 37 | Each spelling had its own weight. OpenSearch gives them one, and adds their frequencies: that is `Node.AnyPhrase`. |
| Metadata fields and cursors | 259 searches | 107, some only in being refused | A name that the mapping lacked was always taken for an unmapped field. |

About 1 in 250 synonym searches still differs. All that were looked at have a stop word beside a synonym of several words, whose place
OpenSearch drops.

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
