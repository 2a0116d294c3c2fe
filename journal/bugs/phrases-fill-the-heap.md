# One search of phrases ended every server

Status: fixed
Kind: crash or hang

**Found by** a tester of the search kernel.

**How it showed.** 500 phrases that most listings have, or 32 phrase prefixes with slop, ran all servers out of memory.

**Cause.** Each phrase kept 8 bytes for every match, and each prefix an object for every completion. Nothing counted either.

**Fix.** Each such clause has a `ClauseMemory`. Phrases share 4 MiB for their frequencies, and past that count again when they score. Lucene's scorers cannot go back, so their scores and completions count as the search's working memory. Positions now stay counted while their clause lives.

**Test.** `CostlySearchTest.manyPhrasesThatEveryListingHasKeepWithinASmallHeap`.

**Cost.** Past 500,000 phrase matches in a segment, the texts that are scored are read twice. Phrase prefixes with slop and over about three million completions in all get a 400.
