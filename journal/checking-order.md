# Checking the order of requests from outside

**Problem.** `verify` passed 0.3.0, in which testers then lost writes in a dozen ways. It had three blind spots.

- Its pauses of one node lasted 0.2 to 20 s, but few requests met the short ones, and no router was ever idle.
- Its HTTP client sends small whole requests, one at a time, and does not say when one left. So a write that was held up could have come at any time before its reply, and any order passed.
- It [excused too much](bugs/verify-excuses-after-a-lost-reply.md) after a lost reply.

## Options

| Option | Verdict |
|---|---|
| More racing clients, under more short pauses | Not enough. Without the time at which a request left, no overlapping pair can be out of order. |
| Routers report when each request came | Refused: that date is what is being checked. |
| A socket of its own for each staged request | **Kept.** On loopback, a request has reached the router's machine when its last write returns. |
| Such sockets with `--url` too | Refused: a real network can deliver a request late, which the promises assume away. |

Each staged pair has a fresh id, and goes into the same history as the racing clients' writes. Two upserts that would each create the listing are checked on the spot, since revisions cannot express them.

The window is 10 ms through one router. Between two it is the widest promised, 0.25 s, since a client cannot tell whether busy cores have made a link slow.
The simulator's links are known to be quick, so `HoldupRun` holds every pair to its gap, which is 15 ms or more. A superseded write gets 10 ms in both.
While the feature level is 17, a leader may run 0.3.0, whose manual lets updates be superseded. So that alone passes until the level has risen.

## What they catch in 0.3.0

`verify` ran 0.3.0's nodes on four servers and four busy cores. One round of the three faults found 38 violations.

| Bug | Fault and request | Violations |
|---|---|--:|
| `slow-body-is-superseded` | `slow-bodies` | 8 |
| `large-write-is-dated-late` | `brief-pauses`, 160 KB | 8 |
| `pipelined-request-redates-a-write` | `brief-pauses`, pipelined | 6 |
| `earlier-write-follows-a-404` | `brief-pauses`, an addition and an update | 8 |
| `late-noop-drops-an-upsert` | `brief-pauses`, equal upserts | 4 |
| `late-upsert-loses-its-listing`, in its form with two requests | `brief-pauses`, disjoint upserts | 4 |

`idle-routers` found nothing in that round, with 17 s of quiet and a pause as long as the clocks' drift. With 25 s or more and a shorter pause, its one run found one later write that an earlier had superseded: `paused-leader-drops-a-later-delete`.
Busy cores stretch the pause, so the simulator is the surer test of that.

`HoldupRun` ran on 0.3.0's rule of order before it had slow bodies, and all six seeds failed, with 70 of 1,920 pairs wrong. In 6 a later write was dropped for an earlier one, and in 22 an earlier write followed a 404. The rest were late updates and upserts.

On the new rule, the same round of `verify` passes, and so do 24 seeds with 7,680 pairs.

**Not covered.** TLS handshakes, routers without epoll, a pipeline that is full, scripts and writes by query in a staged pair. The simulator has no sockets, so it has no large or pipelined requests.

## What went wrong

The first run on the new rule reported a superseded delete whose body had come late. A delete has no body, so it had come with its head: the client had dated it wrongly.
