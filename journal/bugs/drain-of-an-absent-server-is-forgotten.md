# A server that was drained while frozen joins again

Status: open
Kind: other promise

**Found by** a tester of [the end of retirement](retired-server-blocks-a-restart.md), which brought it.

**How it shows.** A server hangs, and the operator drains it. It wakes after two minutes, joins as a new server, and is given groups.

**Cause.** A running server that finds itself gone stays out only if it has seen itself draining. One that was away never does, and the map does not say why a server is gone.

**To try.** Keep that reason in the map.

**Test.** `OperatorSignalsIT.aServerThatWasDrainedWhileFrozenStaysOut` is expected to fail.
