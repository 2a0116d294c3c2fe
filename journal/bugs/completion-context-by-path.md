# A completion context's `path` worked only for a plain keyword

Status: fixed
Kind: wrong answer

**Found by** a tester of reports.

**How it showed.** With a text field as the path, `New York` offered nothing and `york` offered two cities' titles. In a nested object, no context offered anything.

**Cause.** The context became a `term` query on the listing, which met analysed words and no nested object. Each listing gave one option.

**Fix.** The context is looked for in the object that holds the input, and in a text's keyword sub-field. A text without one is refused by name. Each nested object gives an option, with `_nested`. Indexing the path's values with each input would have meant rebuilding every stored index.

**Test.** `JobBoardsIT`, with OpenSearch's answers to `boards/completions.txt`, and `CombinedOptionsIT.aContextInAFieldThatKeepsOnlyWordsIsRefusedByName`.

**Cost.** For a nested completion, the router analyses the listings that it shows.
