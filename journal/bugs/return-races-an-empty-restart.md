# A lost holder that returns as its group restarts empty sets nothing aside

Status: open
Kind: lost data

**Found by** a tester of servers that return after `declare-lost`.

**How it showed.** All holders were declared lost, and one registered while an empty restart was proposed but not yet applied. 76 of 300 listings were gone, and health was green. A silent router makes that window 1 s long.

**Cause.** As read in the code: `Leftovers` takes a group that has yet to go on to be waiting for this copy. `GroupRules.recover` does not check that the proposer knew of every server.

**Fix.** None was tried. `Recover` could carry the number of servers in its proposer's map, and be refused if the holders are lost and there are now more.

**Test.** `LostHolderReturnsTest.aRestartThatWasProposedBeforeItReturnedIsRefused`, expected to fail.

**Cost.** None.
