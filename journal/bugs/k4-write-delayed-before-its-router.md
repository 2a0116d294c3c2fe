# A write that a proxy holds back undoes a later one

Status: open
Kind: lost data

**Found by** a tester of the known bugs.

**How it showed.** A proxy held a write for 2 s. Its client gave up after 1 s and deleted the listing. The write then brought it back.

**Cause.** A request is dated when it reaches a router's machine. This one has the bytes and the timing of a deliberate relisting, so no rule can refuse it and take that. External versions and `if_seq_no` put the order in the request, and are safe.

A proxy can also hide a close. A write that is [held up](../held-up-writes.md) in the cluster then gives way to any request that came 10 ms later. One that is only slow looks like a race between two clients: it has 0.25 s unless it would undo a delete, and an update with retries is merged. A limit of 75 ms for edits was tried, and [refused ordinary races](retried-updates-get-429.md).

**Test.** `HeldUpWritesTest.aWriteThatAProxyHeldBackDoesNotUndoADelete` and `norAnEdit`, which are expected to fail.
