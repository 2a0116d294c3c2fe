# A restore was refused for its pinned words

Status: fixed
Kind: other promise

**Found by** a tester of the operator's tools. The snapshot's pins and the cluster's came to over 1,000. `snapshot restore` got a 400, and could not be told to leave them out.

**Cause.** Only a refused template or pipeline was passed over.

**Fix.** The snapshot's pins are left out in the same way, and `left_out` says why.

**Test.** `GlobalStateTest.pinsThatDoNotFitAreLeftOut`.

**Cost.** None.
