# A server that was drained while frozen joins again

Status: fixed
Kind: other promise

**Found by** a tester of [the end of retirement](retired-server-blocks-a-restart.md), which brought it.

**How it shows.** A server hangs, and the operator drains it. It wakes after two minutes, joins as a new server, and is given groups.

**Cause.** A running server that found itself gone stayed out only if it had seen itself draining. One that was away never did, and the map did not say why a server was gone.

**Fix.** From feature level 18, a server's entry in the map says whether it was drained.

**Tests.** `OperatorSignalsIT.aServerThatWasDrainedWhileFrozenStaysOut`, `BalanceRolesTest`.

**Cost.** `map.log` has format 18.
