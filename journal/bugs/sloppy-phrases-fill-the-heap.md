# One phrase with slop ended every server, or a router

Status: fixed
Kind: crash or hang

**Found by** a tester of the limits, in two cases. It read the last in the code. The third was found while fixing them.

| How it showed | Cause | Fix |
|---|---|---|
| A phrase of one word 1,000 times, over a listing with it 200,000 times, ended all servers | Each word of the phrase copied all its positions for Lucene | A search that would hold over 2 Mi of them gets a 400 (`SearchBudget`) |
| A pasted text with 15 synonyms of two words ended the router | Lucene spelled it in 1,024 ways before any term was counted | Terms are counted as they are made. `query_string` builds no query to see whether a text has terms |
| 300 short phrases over such a listing ran out of heap | Each word kept the room for its longest listing | `SlopCheck` drops long lists after each listing |
| A phrase prefix over 30 such listings ran out of heap | `Completions` read 2,048 listings at once, however long | It reads fewer, and counts what it holds |

**What the first fix broke.** It added up the positions of a whole search, so a phrase in the filters of many buckets could be refused. They are given back with each clause.

**Test.** `CostlySearchTest.phrasesWithSlopKeepWithinASmallHeap`.

**Cost.** A new limit, which only a listing with a word some hundred thousand times can reach with a phrase of ordinary length.
