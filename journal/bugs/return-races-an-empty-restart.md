# A lost holder that returns as its group restarts empty sets nothing aside

Status: fixed
Kind: lost data

**Found by** a tester of servers that return after `declare-lost`.

**How it showed.** All holders were declared lost, and one registered while an empty restart was proposed but not yet applied. 76 of 300 listings were gone, and health was green. A silent router makes that window 1 s long.

**Cause.** `Leftovers` took a group that had yet to go on to be waiting for this copy. But the restart had been decided without it.

**Fix.** From level 16 a lost holder's return raises the epoch of each of its groups that is down, which outdates the proposal. At any level, the server [keeps each copy until it has compared it](../returning-servers-keep-a-checkpoint.md).

**Test.** `LostHolderReturnsTest.aRestartThatWasProposedBeforeItReturnedIsRefused`, and `LeftoversTest.soIsOneOfAGroupThatHasYetToGoOn`.

**Cost.** The group's servers compare their logs once more.
