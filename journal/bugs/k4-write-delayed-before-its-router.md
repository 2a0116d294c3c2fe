# A write that a proxy holds back undoes a later one

Status: no fix is possible
Kind: lost data

**Found by** a tester of the known bugs.

**How it showed.** A proxy held a write for 2 s. Its client gave up after 1 s and deleted the listing. The write then brought it back.

**Cause.** A request is dated when it reaches a router's machine. This one has the bytes and the timing of a deliberate relisting, so no rule can refuse it and take that. External versions and `if_seq_no` put the order in the request, and are safe.

No system can tell the two runs apart, so this is one of the [assumptions](../../docs/guarantees.md) of the promises, and has no test.

**What was fixed.** A proxy can also hide a close. A write that was only slow could then undo an edit from under 0.25 s later, and an update with retries any later write. Both are now [superseded](../order-of-arrival.md).

**Test.** Of that: `HeldUpWritesTest.butItUndoesNoLaterWriteOfItsOwnFields` and `norAnEdit`.
