# A coordinator that had missed large changes could not catch up

Status: fixed
Kind: crash or hang

**Found by** a tester of the libraries' assumptions.

**How it showed.** After 70 new fields in a large definition, the leader built and dropped a message of 140 MB every second.

**Cause.** MicroRaft batches by count, and the network drops a message of over 128 MiB. A pull of the last 30 s of the map had the same fault.

**Fix.** An append takes no further entry past 4 MiB. Kept steps of the map are bounded by size, and past them the whole map is sent. An entry that an earlier release made too large loses its rejected and repeated orders when the log is opened.

**Test.** `LargeDefinitionsTest`.

**Cost.** The entries of an append of several are encoded twice.
