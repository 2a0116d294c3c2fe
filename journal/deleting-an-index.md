# A deletion needs every group, and gives way to any later write

## What a client may rely on

1. A deletion never erases a write that was sent after its client was answered, or gave up.
2. A deletion that got a 429 or 503 erases nothing.
3. A write that comes within 10 ms of it counts as simultaneous, and may be ordered before it.

The [seals](bugs/waiting-deletion-takes-later-writes.md) were written for the first. These histories were tried against them:

| History | Before | Now |
|---|---|---|
| The servers are cut off with another router. The deletion is answered, and its client writes through that router. | Lost, for as long as the cut lasted | 503, and the write stays |
| The deleting router reaches only the coordinators, and the seal does not reach the servers. Its client gives up unseen after 0.6 s, and writes. | Lost | Refused, and the write stays |
| The client hangs up at any moment, and its router can see that | Kept | Kept |
| The client gives up unseen after 0.5 s or more, and every group answers | Kept | Kept |
| The client gives up unseen within 0.5 s, and its write is logged before the seal comes | Lost | [Kept](#a-hidden-close), but for the first 10 ms |
| The coordinators lose their majority under a seal | Writes to that index wait, and [so did those to all others](bugs/sealed-writes-hold-up-other-indexes.md) | Only that index waits: [a deletion in doubt](#a-deletion-in-doubt) |
| The feature level is 16 | As in `7b49efde` | The same, since its servers know no seal |

## Why the rule holds

A deletion commits only while its seal is in the map. Before it is sent, each group's leader confirms that it has a map with the seal, and has logged nothing for the index since the request came.

- That leader logs no more for the index until the seal is lifted, and then the deletion cannot commit.
- An earlier leader commits only entries that this one has taken. Its log's last entry counts as a write to every index.
- A later leader, or a half of a split, comes with a later map.
- A group is not asked if the router's map already showed, when the request came, that all its in-sync runs were replaced or declared lost. Only a later map can start it again.

So every write that a deletion erases was logged before the leaders answered. The router asks the kernel about its client's connection after that, so a close that came before such a write stops the deletion.

| Option for a silent group | Verdict |
|---|---|
| Go on after 1 s, as before | Loses writes. Nobody can tell a dead group from one that is cut off. |
| Give leaders a lease from the coordinators, and outwait it | All writes would stop whenever the coordinators do. |
| Need every group's barrier | A barrier needs two members, a search index that keeps up, and room in the router's window. Those are what an operator deletes an index to get back. |
| Need every leader's word alone | Chosen. The last member of a group can give it. The cost is a 503 while a group has no leader and some of its servers might be running. |

Leaders used to keep the date of each write's request, which cost a calculation for every write. They now keep the time of logging, which is never earlier. It also covers a bulk that began before the deletion and is still writing.

## A hidden close

Take two runs. In both, `DELETE /jobs` reaches a router, and a write to `jobs` reaches another 20 ms later and is acknowledged before any leader has heard of the deletion. The deletion's connection stays open.

- In the first, the write is a feed's, and the deleting client waits. It wants a 200.
- In the second, the deleting client gave up after 15 ms behind a proxy, and sent the write. It needs a refusal.

Every node gets the same bytes at the same times, so one of the two must fail. The write cannot be put after the deletion either: its reply may already have said `updated`, with a version of the old index.

We first served the first run for 0.5 s, and called the second an assumption. That only narrowed the promise. Two things remove the need for it:

- **The runs part after a refusal**, since only a client that still waits sends its request again. So a deletion that a write has passed gets a 503, and its seal stays for 2 s. No write can pass the second try. `curl --retry` waits 1 s.
- **The first run can be made rare.** Requests within 10 ms of each other count as simultaneous anyway. A seal takes longer: the router confirms its map, the coordinators sync, and the map spreads. So before any of that the router *announces* the seal to the leaders, which hold the index's writes back for 0.5 s. It is the question that it asks them later, so there is no new message, and no answer rests on it.

Each variant deleted 90 indexes, half by `remove_index`, in three alternating rounds that each began with a new router. The feed went through a second router. Three servers, three coordinators and both routers shared three cores of a busy machine.

| Variant | Refused once, of 45 under some 300 single writes a second | Of 45 under two streams of bulks | Deletions of the first 45 that erased a write sent over 10 ms after them | Median time, by round |
|---|---|---|---|---|
| Takes the writes of 0.5 s, as before | 0 | 0 | 12, up to 34 ms after | 43 to 87 ms |
| Refuses, and the seal stays | 16 | 21 | 0 | 42 to 85 ms |
| **The same, and announces** | 5 | 1 | 0 | 48 to 86 ms |

No second try was refused. Three of the last six refusals were a new router's first deletion. With the machine overloaded, the last variant was refused in 7 of 30 under single writes, and in 9 of 60 while the feed's router was new. At 10 writes a second it was refused in none of 30.
A router's first deletion was refused in all 4 of 4 further tries on the overloaded machine. Rehearsing its first steps at the router's start left that at 4 of 4, and was dropped.
An index that is being restored gets no seal, or the restore's own writes would pass the deletion that is to stop it.
On thousands of servers the announcement will often take over 10 ms, so the second try will be the usual one there. That was not measured.

The last is the default: a refusal is seen and can be mended by a retry, and a loss is neither. The first was an option for a while, and [lost writes](bugs/deletion-under-feeds-erases-later-writes.md).

| Not built | Why |
|---|---|
| Set the passing writes aside in a file | The deletion would succeed, but a get would still miss an acknowledged write, and its client has left and reads no reply. |
| Write them again after the deletion | A reply may have said `updated`, gets would miss them meanwhile, and a successor may refuse them or not exist. |
| Answer with a redirect, which only a waiting client follows | `curl` does not follow one unasked either, and a proxy may. |
| Refuse only if the index was idle before | The client that gives up may itself have been writing. |
| Drop the 10 ms too | The kernel dates arrivals by its ticks, so a client that writes and then deletes would be refused. [That case is open](bugs/deletion-takes-a-simultaneous-write.md). |

## A deletion in doubt

Take two runs. In both, every leader has confirmed a seal, the router has sent the deletion, and then the servers and another router hear no more from it or from the coordinators.

- In the first, the coordinators died before they logged it. A write could be accepted.
- In the second, they are behind a partition, have made it, and have answered its client. That client's next write must not be acknowledged into the old index.

The servers see the same, so they must wait in both. This is the blocking of any atomic commit, and moving the decision to the groups would only move the wait to a group's failure.

A router that has not yet sent its deletion could release the leaders itself. That was not built: the seal stands for milliseconds either side of that moment, and a second way to lift it would cover only the first part, and only if that router survives.

**The review** found no way round this one. To acknowledge a write "into whichever index survives" fails, since the reply names a version, and a successor may refuse the listing or not exist.
Groups that decided among themselves could abort some more deletions while the coordinators are down. But one that all had confirmed would stand, and its writes would wait as they do now, since only the coordinators can create the index again.

## Tests

`DeletionsTest` has the histories, and a seeded run under every fault, with splits, `remove_index` and the name's re-creation. The ordinary faults did not find the loss in 50 seeds, since they seldom cut servers off with a router for a whole deletion. So the run adds such a cut.
