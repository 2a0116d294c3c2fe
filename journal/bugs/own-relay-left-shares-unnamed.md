# A partial answer passed for a complete one while a router waited for a spare

Status: fixed
Kind: wrong answer

**Found by** the whole-node simulator, minutes after the change that caused it. It was never released.

**How it showed.** A search took its whole 30 s, lacked a listing, and named no server.

**Cause.** A router that left shares out as its own relay kept that answer and asked a spare. Those shares were then in no request. If the deadline came first, the kept answer counted, and nothing named them.

**Fix.** `RangeAsk` names them until it has handed them on.

**Test.** `RelaysTest.whatARouterLeftOutAsItsOwnRelayIsNamedIfNoSpareAnswersInTime` failed before.
