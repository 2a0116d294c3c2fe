# One cut link makes a router refuse a third of its writes

Status: fixed
Kind: other

**Found by** a tester who checked a record of clients against the promises.

**How it showed.** With only the link between one router and one of three servers cut, a third of that router's writes get a 503 for as long as the cut lasts. Its health is yellow, which says that every group can be written.

**Cause.** A write goes straight to its leader, with no detour. The leader's peers hear it, so it keeps the lead. `Health.withSilent` counts the machines that answer, whether or not the leader does.

**Fix.** A router already asked a silent leader's peers for their map. It also asks the leader through each of them, as through any forwarder, and writes by the way that answers (`Detours`). It keeps asking directly, and a direct reply ends the detour.
Putting this into `Routes`, for every message, was considered. Reads need none, since any member answers them.

A tester of the fix found that refreshes, and so writes by query, still failed. A refresh now asks a silent server through one that has answered.

**Cost.** The first write after the cut waits 1 to 2 s, and the others take a second hop. Each refresh takes 3.5 s.

**Test.** `DetoursTest`. Its first case failed as a known bug before.
