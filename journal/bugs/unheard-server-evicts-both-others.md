# A server that nobody heard could evict both other members

Status: fixed
Kind: other

**Found by** `FaultSimulationTest`, in seed 285, once.

**How it showed.** A server could hear its peers, and they could not hear it. It evicted both from a group before they evicted it. A search then took over 2 s, and the group was left with one copy. No answer was wrong.

**Cause.** A majority evicts after 1.5 s of silence, and a minority after 2 s. Each adds its patience, and the minority adds what its peers have beyond its own. An earlier slow spell had given all three 1 s of patience, which ended during the silence.
A peer's heartbeat said so 6 ms before that peer's own next tick. Both limits had then passed, and the minority's tick came first.

**Fix.** A fall in a peer's patience counts only 0.5 s after it is heard of, so the majority keeps its head start.

**Test.** `EndingPatienceTest`, which failed for two of its three servers.

**Cost.** None if the peers are dead, since they then send no such heartbeat.

## Why the seed did not always fail

Twelve replays of that seed on one commit gave three different runs. We first suspected identity hashes, since eight replays with constant ones agreed, and then the order of `Set.of`.
The first difference that mattered was a number in a poll of the statistics. The simulator gave them `/dev/null` for a folder, and they keep a file *beside* their folder. As root that could be written, so all runs on a machine shared it.
The simulator now gives a path that has no place for one. So a seed that has the fan-out gives another run than before, and always the same.
