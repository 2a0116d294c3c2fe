# The upgrade's wait for green never ended if a server had ever died

Status: fixed
Kind: crash or hang

**Found by** a tester of upgrades.

**How it showed.** A server had died under 0.3.0 and been replaced, and the cluster was green. The first upgraded router was then yellow for good, so the manual's loop never went on to the second machine.

**Cause.** This release is yellow while a server is retired, because that ends soon. But only an upgraded coordinator ends it, and the one that has just restarted does not lead.

**Fix.** Below feature level 18, health names a retired server and stays green. It is declared lost once an upgraded coordinator leads, and the level then rises.

**Test.** `HealthTest.inAnUpgradeItIsNamedButLeavesHealthGreen`.
