# A cluster that grew to three machines and lost one was green with two copies

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's tools.

**How it showed.** A cluster began on two machines and got a third. After `declare-lost` of one, health was green, and any restart refused writes.

**Cause.** [The earlier fix](green-with-two-copies.md) counted only the machines of the first servers.

**Fix.** It counts those of every server that the map has had.

**Test.** `HealthTest.aMachineThatJoinedLaterAndWasLostCountsToo`.

**Cost.** The map does not say whether three machines ever ran together. So a cluster of two is yellow too after one was replaced under another `--machine`.
