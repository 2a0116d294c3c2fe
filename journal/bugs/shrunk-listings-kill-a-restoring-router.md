# Listings that had shrunk could fill a restoring router's heap

Status: fixed
Kind: other promise

**Found by** a tester of backups, by reading. It has not shown on real nodes, where a tester of the operator's tools shrank 2,000 listings of 1.5 MB between two snapshots. The reader alone does run out of a small heap.

**Cause.** Batches are sized by the snapshot's own listings. The reader took the lowest layer first, and so held all of a batch's replaced listings at once.

**Fix.** It takes the highest layer first, and drops what is replaced or out of range with each block. A batch whose slices are large in the repository fetches fewer of them at once. Smaller batches were not chosen, since a router of another release may take over at a batch's number.

**Test.** `LayerReaderTest` and `RestoreWriterTest`.

**Cost.** Such a restore makes fewer requests at once. It still reads the replaced listings.
