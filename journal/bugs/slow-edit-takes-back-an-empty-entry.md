# A slow edit made every member refuse searches for an entry that had nothing to index

Status: fixed
Kind: other

**Found by** a developer, who ran the case of [an earlier bug](deletes-make-searches-partial.md) again.

**How it showed.** On a healthy cluster with costly edits and large deletes, 2 to 20 counts of some 2,000 got a 429, "the servers have fallen behind". That was so in three of six runs, and in neither of two on 0.3.0.

**Cause.** A log entry with nothing for an index counts as searchable without waking its indexer. Such entries are empty, or for another index. Only the run of them at the log's end was remembered.
So when an edit followed, the searchable position went back to before them until the edit was indexed. Every member had released that position, so all were in debt, and all refused. 0.3.0 has the same code, and we did not trace why it met the fault less.
We first suspected the deletes' place in the backlog, and then the timing of edits. Logging each refusal showed a position of 101 and then 100.

**Fix.** A feed also remembers the next 16 such runs that its index has yet to pass.

**Test.** `EditionsOnAServerTest.entriesWithNothingForAnIndexStaySearchableWhileItsNextEditWaits`.

**Cost.** A short list is made when a change follows such an entry.
