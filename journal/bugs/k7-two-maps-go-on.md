# Two coordinators go on leading after a partition heals

Status: fixed
Kind: lost data

**Found by** a tester of known bugs.

**How it showed.** Two running coordinators were declared lost. Two leaders remained, on green, and an alias vanished.

**Cause.** Nothing looked for the declared ones, before or after.

**Fix.** `declare-lost` refuses a coordinator that answers and has a store. A leader keeps surveying those that its roster lacks, and the group that was founded later hands over its map and joins the other.

**Test.** `DeclaredLostTest.twoMapsEndAsOneWhenThePartitionHeals`.
