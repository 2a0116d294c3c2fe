# A server that was down before all others were lost passes for an old disk

Status: fixed
Kind: lost data

**Found by** a developer, in the simulator, while fixing [a related loss](declare-lost-drops-shipped-writes.md).

**How it showed.** One server of four was down for 15 s of rounds. The other three were then declared lost, and it came back. After one more write, `latest` answered 200 with only what the cluster still had: 20 listings of 31. A moment before the loss has all that was shipped by then.

**Cause.** Every server that noted the newest round is gone. The one that is left has an older note, as a disk that was put back would, so the log begins a new [branch](../log-timelines.md).

**Failed attempt.** `Branching.wentBackTo` kept the branch if some server was gone and every group's epoch in the map was above that of its last shipped mark. This bug's test then passed. But epochs rise after a real return too. With one server of three put back with the coordinators, and the other two declared lost, `latest` mixed the two histories: it gave listings 1, 2 and 3, though 2 had been given up. `LogAfterOldDisksTest.aReturnOfOneServerWithTheCoordinatorsRevivesNoWrite` guards that case.

**Fix.** The coordinators [note each file too](../log-timelines.md), and so prove that the cluster did not go back.

**Test.** `LogAfterNewServersTest.shippedWritesAreKeptIfTheOnlyServerLeftHadBeenDown`.

**Cost.** One entry in the coordinators' log for each round, from feature level 17 on.
