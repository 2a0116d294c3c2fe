# A cluster that restarted in the middle of an upgrade never came back

Status: fixed
Kind: crash or hang

**Found by** a tester of upgrades.

**How it showed.** Some coordinators ran `7b49efde`, and every node restarted. Each coordinator waited for those of the other release.

**Cause.** A node of `7b49efde` that has just started speaks level 15, which this release no longer reads. The `Notice` in reply raises it only if its sender has been raised, and a coordinator was raised only once it had a leader.

**Fix.** A coordinator takes on its oldest level as it starts. It would raise the map to that anyway.

**Test.** `RejoinTest.oneThatHasNoLeaderYetTellsTheLastReleaseWhichLevelToSpeak`.
