# A write that a proxy holds back undoes a later one

Status: open
Kind: lost data

**Found by** a tester of the known bugs.

**How it showed.** A proxy held a write for 2 s. Its client gave up after 1 s and deleted the listing. The write then brought it back.

**Cause.** A request is dated when it reaches a router's machine. This one has the bytes and the timing of a deliberate relisting, so no rule can refuse it and take that. External versions and `if_seq_no` put the order in the request, and are safe.

**Test.** `HeldUpWritesTest.aWriteThatAProxyHeldBackDoesNotUndoADelete`, which is expected to fail.
