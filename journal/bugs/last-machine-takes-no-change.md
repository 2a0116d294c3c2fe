# The last machine could declare no server lost

Status: fixed
Kind: other

**Found by** a tester of [forks](../forked-maps.md).

**How it showed.** Two of three machines died, and their coordinators were declared lost. `declare-lost` of their servers then got a 503 for good, so the last copy never got a second.

**Cause.** A router takes itself for cut off unless it hears most of the coordinators, or most of some group. It counted the lost coordinators too.

**Fix.** A coordinator's answer names the voters, and the router counts only those.

**Test.** `ForkedClusterIT`, which declares a server lost with one coordinator and one server left.

**Cost.** With one voter left, a router on its machine cannot notice a cut.
