# A damaged copy that could not be read counted as pooled

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools, in the code. It was shown in the simulator only.

**How it showed.** After ten failed reads of a holder's copy, a member logged "has taken all" and stopped trying. The holder was then not waited for when it was declared lost.

**Cause.** The limit is meant for a source that cannot fill holes because its log has diverged, but applied to pooling too.

**Fix.** A source is pooled again for as long as it reports, in turn with the others. A doubted copy with committed entries that it will never apply, which failed every read, gives its pages too.

**Test.** `MendingTest.aCopyWhosePagesKeepFailingIsNotTakenForPooled`. The doubted copy has none.

**Cost.** A server that reports and never gives its pages keeps the group down until it is stopped.
