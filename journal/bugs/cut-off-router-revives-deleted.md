# A router that dropped off the network brought deleted listings back

Status: fixed
Kind: lost data

**Found by** a tester of the core under faults.

**How it showed.** A router's machine was cut off for 5 s. Its clients timed out, closed, and deleted their listings through another router. After the cut, 7 of 128 came back.

**Cause.** The clients' closes were lost, and TCP sent them again only seconds after the link was back. Until then the connections looked open, so the router made new attempts.

**Fix.** `Contact` ends the permit of every request during which the router for 2 s heard from neither most coordinators nor most of some group. That includes a pause or a suspension of its own.
The first version took any node's message for contact, and counted from when a request began to run. A tester of the fix cut off a whole machine, whose nodes still heard each other, and 15 of 96 came back.
The later writes of a pipeline escaped too, so a request now counts from when it was read.
Waiting for as long as TCP might take was considered, but a reset is never sent again. Having leaders remember ids for 20 s would not have covered the later slices of a bulk.

**Test.** `CutOffRouterIT` and `ContactTest`. The tester's script gave 0 of 128.

**Cost.** After 2 s of that, the writes that a router had in hand fail with a 500 or 503, where they used to wait for up to 20 s. A write by query that is waited for stops.

**Limit.** A router that stays in touch with the cluster learns of a close only when it arrives.
