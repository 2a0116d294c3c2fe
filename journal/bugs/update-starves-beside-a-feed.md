# An update starves beside another client's writes of its listing

Status: fixed
Kind: other

**Found by** a tester of [timed edits](../timed-edits.md), before they were released.

**How it showed.** One client replaced a listing 20 times a second. Of another's updates with `retry_on_conflict=20`, 13 of 39 got a 200, where `be0724e9` gave 78 of 78. One took 34 s.

**Cause.** A get gave the version before an edit that was committed and not due. An edit is in that state for most of its life, so the update's base was stale at each try. A client that reads and writes with `if_seq_no` would starve too.

**Fix.** A get waits for the edit, as it did. It gives the older version only if the leader is silent, or names no due time within 0.2 s.

**Test.** `TimedEditsTest.aGetWaitsForACommittedEditThatIsSoonDue`, which failed before.
