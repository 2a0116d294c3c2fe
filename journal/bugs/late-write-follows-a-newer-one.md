# A write that was delayed on its way could follow a newer one

Status: fixed
Kind: lost data

**Found by** reading the fix for [writes that outlive their clients](write-outlives-its-client.md).

**How it showed.** A client gave up on a write, and wrote the same id through another router. If the first router's last attempt was still on its way, for at most 2 s,
it was applied afterwards. A late delete removed a newer listing in the same way, and a late write could follow an update that was answered with `noop`, or a write by query.

**Cause.** Without a version, a late write looks like a new one.

**First fix.** A leader declined only an attempt that a delete had overtaken. Doing so for every write was put off, since a bulk with one busy id in it might never be admitted.

**Fix.** `Overtaking` replaces that. A leader declines an attempt if one of its ids was written or settled after it was sent, or if it was sent before that server led.
The router sends it again only if its client still waits. A declined part takes a place in the group's queue, so that a slow router gets its turn at a busy id.
A queue for each id was considered, but two bulks could then wait for each other.

**A bug in that fix.** A tester of the core found that a busy id took no write again after one pause: each write was given up in the queue, and left a place that the next waited behind.
A router's next part now takes over its place. `aRoutersNextWriteDoesNotWaitBehindOneThatItGaveUp` failed before.
A tester of the fix then starved a router 35 ms away with 75 deletes by query a second, each of which overtook everything and never queued. They now take a place too:
`aSlowRouterGetsItsTurnWhileAnotherSettlesEverythingAllTheTime`.

**Test.** `GivenUpWritesTest`: the four tests of an attempt or a delete on its way, and `aSlowRouterGetsItsTurnAtAnIdThatAnotherWritesAllTheTime`, which fails without the queue.

**Cost.** A leader keeps each id that it writes for 2 s. Writes to one id through several routers at once take a further round trip each, and a router that dies while it has
a place holds those ids for 0.5 s. Wire version 13.

**Outside the cluster.** A request that a proxy or the network delays before any router has read it cannot be told from a new one. External versions or `if_seq_no` guard against that.
