# Noticing that all of a group's disks went back in time

**Problem.** A group restarts from the best of its holders' logs. If all were old, it went on without the later writes, and health was green.

## Options

The figures are worked out for 2,000 servers and 8,000 busy groups, and were not measured.

| Option | Cost | Knows of a write after |
|---|---|---|
| Positions in the map | 2,700 changed groups a second, sent to every node | 3 s |
| Each server reports every 3 s | 670 requests a second at the leader, or a relay's share that grows with the cluster | 3 s |
| Answers to the leader's probes carry them | No new message. 100 answers a second with 12 positions each, and two log entries | 21 s at most; a group's three members are asked 7 s apart on average |

We chose the probes. Their rate is fixed, a server keeps no note of what it has reported, and coordinators that lose what they knew learn it again unasked. A backup is rarely seconds old.

## Routers as witnesses

Each acknowledgement carries a committed position, and its router keeps the furthest of each group in memory. The leading coordinator asks the routers before it logs a group's restart, and logs their answers first.

| Choice | Why |
|---|---|
| Asked at a restart, not reported all the time | Reports would again miss the last second, and grow with routers times groups. |
| A silent router is passed over | Routers may be removed without notice, so waiting could last for ever. |
| Asked once for each epoch of a group | Otherwise every repeat of a restart would wait for a silent router. |
| A router forgets nothing | The restart that made it forget could be put back too. So a commit that is given up keeps its place at the coordinators, and the group skips past its epoch. |

## Images of memory

Resumed servers are the same runs, so nothing restarts. But their connections break. A router then sends each run the commits that it had, and the leading coordinator does when a probe shows less than it knows.
A run that has been in sync since such a commit's epoch, and whose log ends before it, marks its copy untrusted and tells its peers.
Ending the run instead was dropped: its peers would go on in a later epoch, which outranks the lost commit.

At first requests did not wait for the reminder, so they got old answers for about 0.25 s, and a write could carry a log past the lost position. Now a router's network holds them.

| Choice | Why |
|---|---|
| Hold requests, and not ignore answers | An answer made before the reminder can arrive after it, on another connection. And every ordinary break would cost a timeout in place of a round trip. |
| The server's peers are held too, once for each break | A router that only writes has connections only to leaders, and would see no break of the others. |
| A reminder takes the same detour as the request | Otherwise a cut link would stop the writes that now get round it. |
| Only reads, writes and searches are held | Health must still hear from a server that cannot open its store. |
| A router refers its doubts, with their commits, to a root or relay before it sends that another search. The relay then holds its own requests. | At first a relay went by its own commits, so a router could get an answer without a write that it had acknowledged. Commits in every frame would cost 100 MB/s at a root while 20 of 2,000 servers are dead. If each router asked a doubted server's whole range itself, every crash would multiply those servers' frames just when they cover for it. |
| No position in every request | It would close the gap for a break that is noticed late, but every frame would carry one for each group. |

## No false alarm

| Case | Why it passes |
|---|---|
| A restart or a power cut | A position is reported once it is applied, by when every holder has synced it. |
| A restored `map.log` | It knows earlier positions, which prove less. |
| Positions used again after a loss was accepted | Logs compare by epoch first, and the group goes on in a new one. The old position loses its writes, and a report from an earlier epoch is ignored. |
| A backup that lacks only moves or new epochs | Each position has a hash of the indexes' sequence numbers, and an equal hash means that no write is missing. That also keeps an idle cluster's log still. |

The check is in the coordinators' state machine, where the restart is decided, so it cannot race with a report.

## Agreeing

`declare-lost` on every holder also ends the wait. But it takes a stop and a start of each server and new copies of its groups, so `accept-rollback` does it in one step.
That command names the logs that were refused, so a late copy of it accepts no later rollback.
