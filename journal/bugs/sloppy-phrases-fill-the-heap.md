# One phrase with slop ended every server, or a router

Status: fixed
Kind: crash or hang

**Found by** a tester of the limits, in two cases. The third was found while fixing them.

| How it showed | Cause | Fix |
|---|---|---|
| A phrase of one word 1,000 times, over a listing with it 200,000 times, ended all servers | Each word of the phrase copied all its positions for Lucene | A search that would hold over 2 Mi of them gets a 400 (`Meter`) |
| A pasted text with 15 synonyms of two words ended the router | Lucene spelled it in 1,024 ways before any term was counted | Terms are counted as they are made. `query_string` builds no query to see whether a text has terms |
| 300 short phrases over such a listing ran out of heap | Each word kept the room for its longest listing | `SlopCheck` drops long lists after each listing |

**Test.** `CostlySearchTest.phrasesWithSlopKeepWithinASmallHeap`.

**Cost.** A new limit, which only a listing with a word some hundred thousand times can reach with a phrase of ordinary length.
