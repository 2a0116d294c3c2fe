# Many phrases, or the largest listings, ran servers with many cores out of heap

Status: fixed
Kind: crash or hang

**Found by** `SearchLimitsIT` and `EndpointLimitsIT`, on a machine with 32 cores.

**How it showed.** Four searches with 300 phrases each ended all three servers, whose heaps were 256 MiB. Bulks of listings with 250,000 distinct words ended one.

**Cause.** Each clause that Lucene runs had a buffer of 74 KB, which no limit counted. With ten threads, the searches and their hedges made 2,300 of them before any had to wait. In the bulks no one use was large. Two were outside the budget, and lasted after the writes: a leader kept all the words of its last 32 changes, and the table of held words never shrank. They came to 20 MB.

**Fix.** The clauses share their thread's buffer, and the rest of their memory is charged. `RecentWords` keeps 8,192 words of a change, and `HeldRoom` makes its table smaller.

**Test.** `LargeIndexTest.soAreManyPhrasesThatLuceneRunsOnManyThreads` and `RecentWordsTest`.

**Cost.** A leader sees a burst of a word only among a listing's first 8,192.
