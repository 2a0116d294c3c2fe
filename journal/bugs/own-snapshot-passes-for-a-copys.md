# Two false refusals of a restore that the simulator met

Status: fixed
Kind: other promise

**Found by** `SnapshotSimulationTest`, when another change shifted its seeds' timing.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A 409 that another copy of the cluster had finished the snapshot, or written to the log | Only two servers have to note a file. If those were gone or silent, and two others had been running, it passed for a copy's. | The coordinators, who note it too, are asked before the refusal. | `SilentWitnessesTest` |
| A 400 that an index "had no log here" just after its restore in place | `log_interval` had changed while the request waited for the log. The repository was then taken for another, whose log begins only after the index has opened. | The interval is left out of that comparison. | `RestoreInPlaceTest.soIsOneWhoseLogGetsAnotherIntervalMeanwhile` |

**Cost.** While the coordinators are down, a restore of what a real copy wrote gets a 503 in place of the 409.
