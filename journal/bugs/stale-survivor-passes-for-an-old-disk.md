# A server that was down before all others were lost passes for an old disk

Status: open
Kind: lost data

**Found by** a developer, in the simulator, while fixing [a related loss](declare-lost-drops-shipped-writes.md).

**How it showed.** One server of four was down for 15 s of rounds. The other three were then declared lost, and it came back. After one more write, `latest` answered 200 with only what the cluster still had: 20 listings of 31. A moment before the loss has all that was shipped by then.

**Cause.** Every server that noted the newest round is gone. The one that is left has an older note, as a disk that was put back would, so the log begins a new [branch](../log-timelines.md).

**Left to try.** No fix was tried. The branch could go on if two servers have left the map since the newest note. But that would miss a real return in which only one server's disk is put back with the coordinators'. Telling the two apart needs proof that the map did not go back.

**Test.** `LogAfterNewServersTest.shippedWritesAreKeptIfTheOnlyServerLeftHadBeenDown` is expected to fail.
