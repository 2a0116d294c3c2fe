# `declare-lost` of a coordinator succeeded although no coordinator ran

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's tools.

**How it showed.** It printed "is declared lost", with exit 0.

**Cause.** Silence was one of the answers that the reply listed.

**Fix.** If all are silent, it is a 503.

**Test.** `LostMapTest.aDeclarationThatNoCoordinatorHearsFails`.

**Cost.** None.
