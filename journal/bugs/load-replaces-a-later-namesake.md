# `load` replaced a listing that was written after its check

Status: fixed
Kind: lost data

**Found by** a tester of clients.

**How it showed.** Another listing took a picked id between the comparison and the write, and was overwritten with exit code 0.

**Cause.** A row that had matched was written with no condition.

**Fix.** It is compared again just before it is sent, and written with the `if_seq_no` of that read.

**Test.** `ConcurrentWritesIT.aListingThatChangesAfterItWasComparedIsNotReplaced`.

**Cost.** Such listings are read twice.
