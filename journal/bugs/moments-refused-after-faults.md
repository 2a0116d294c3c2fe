# Many moments cannot be restored after faults

**Open.** Test: `SnapshotSimulationTest.enoughMomentsCanBeRestored`.

Its five seeds must restore more than five moments, and at `4c85cf13` they restore five. Whatever was restored was exact.

The log of changes is shipped from leaders' memory, so a full restart, a split or a fast bulk load leaves a period whose moments are refused by name. That is the likely cause. Which change lowered the count is not known.
