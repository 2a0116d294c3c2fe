# Two coordinators go on leading after a partition heals

Status: fixed
Kind: lost data

**Found by** a tester of known bugs.

**How it showed.** Two running coordinators were declared lost. Two leaders remained, on green, and an alias vanished.

**Cause.** Nothing looked for the declared ones, before or after.

**Fix.** `declare-lost` refuses a coordinator that answers and has a store. The group that was founded later then handed over its map and joined the other. That was a merge, so [it has gone](../forked-maps.md): health is red, and the operator stops one side.

**Test.** `DeclaredLostTest.soIsACoordinatorUntilItLosesItsStore`.
