# Later writes are lost when every copy comes back from an older disk

Status: fixed, but for an assumption
Kind: lost data

**Found by** the manual, which admits it.

**How it showed.** A listing was edited, and its three servers were at once killed and started on copies of their folders from before. A get returned the older version, and health turned green.

**Cause.** A write is stored only on its group's members, so its bytes are gone. The coordinators [learn of commits](../noticing-rollbacks.md) only some seconds later, and not at all if they are down or put back too.

**Fix.** The loss is noticed, and the group waits for a newer disk or an operator. Routers remember the commits that they have seen, and [are asked](../noticing-rollbacks.md#routers-as-witnesses) before a group restarts.
The test also showed that routers kept a lost map if the whole cluster was put back within a few seconds, since they had never been out of touch. Word from a node that is behind no longer counts as touch.

Servers that resume from images of their memory answered, and took writes, until a router's reminder reached them. After a broken connection a router now [asks nothing until its reminder is answered](../noticing-rollbacks.md#images-of-memory), and from feature level 17 nor do its root and relays.

**The assumption.** Some witness of a write is left, and can be asked. In one run a write is acknowledged, and all that knew of it is put back. In another the power fails just before the write. Every disk is the same, and the second run must go on, so no fix is possible.
A router that saw no later commit of a resumed server, or has yet to see its connection break, is in the same position, until a witness has reminded that server.

A group that goes on from an older copy [searches all of it](orphans-after-rollback.md), a damaged copy that is ahead [stops an older one from winning](three-bad-bytes.md), and an older map [erases nothing](old-map-erases-index.md).

**Test.** `RollbackTest.writesThatOnlyRoutersKnowOfAreMissedAloudAndOnce`, which stops the servers at the instant of the write. `ResumedServersTest` gives the witnesses later commits; no real image was resumed.

**Cost.** Some 20 bytes in each acknowledgement, and a message of feature level 16. A group's restart takes one more round trip and log entry, 1 s more if a router is frozen, and waits until the leading coordinator has run for 2 s.
