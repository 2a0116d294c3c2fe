# Groups were given to full servers, and a full server never got its room back

Status: fixed
Kind: crash or hang

**Found by** an independent check of the handling of full disks.

**How it showed.** In three ways, none of which ended by itself.

- A group of two lost a member and was given a full one. It kept one copy and refused all writes, beside four empty servers.
- Three empty servers were added to three full ones. The handover stopped, no copy was deleted, and writes stayed refused.
- A server that its own listings had filled stayed full after their index was deleted.

**Cause.** Groups evict a full member and give it no copy, but the coordinators knew nothing of disks and kept it as a member. Its group was then never whole, so former members kept their copies too.
An evicted member hears of no deletes.

**Fix.** A probe's reply carries the disk's level, which the leading coordinator keeps in memory. The plan gives a full server no group and replaces full members.
If nobody can replace an evicted one, it is dropped after a grace period. It then deletes its copy as any former member does, and the group grows again once a server has room.
A former member no longer keeps its copy for the sake of a full member, if two others confirm theirs.

| Rejected | Why |
|---|---|
| The level in the map | A disk that hovers at a mark would make versions for every node to read. A new leader instead learns the levels in one pass of probes, and corrects what it chose before. |
| Letting an evicted member delete its copy | The leader may be about to propose it on the strength of that copy. |
| Relieving a full server with one that is nearly full | The two would pass groups back and forth. |

**A wrong guess.** At first only the plan changed. With one server added to three full ones in the simulator, the first to get room made its groups evict the other two, which then could not delete their old copies.
They were dropped, the first was filled again, and the cluster had not come to rest after six minutes.

**Test.** `FullServersTest`, and the tests of disks in `GroupPlannerTest`.

**Cost.** A disk that is full for more than about 90 s has its groups copied again, where it could have caught up from the log.
