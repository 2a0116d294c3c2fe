# A returning server is levelled before it joins

**Problem.** A server joined its groups first, and got its listings afterwards. So for up to 5 s all nodes were healthy and [a word was above 1.3x](bugs/unlevel-at-a-return.md).
`VerifyIT` met that at random, and `bin/try-upgrade` twice in one run, at 1.35x and 1.47x.

An index that is filled while one of four servers is away is at 1.33x or more, whatever the others do. So the server must be given listings before it counts as healthy.

| Way | Verdict |
|---|---|
| Hold writes to the promise during the outage | It bounds nothing, since the absent server's share stays empty. It was [tried](bugs/unlevel-at-a-return.md#the-attempt-on-the-rest), and bulks waited for 7 s. |
| Give listings to the absent server, with another keeping its account | The only way that keeps words level all through an outage. But it needs a second count of every share, from the standby index, and writes would wait for balance just when a third of some groups' CPU is gone. Not built. |
| Only stay out of one group until the words are level | It needs no new message, so it would work beside old leaders. But writes would go unchecked until the last moment, so it would prove nothing. Rejected. |
| **Move listings to it once it has caught up, and then join** | Chosen. |

An earlier review had put the last way down as calling the server unhealthy under another name. It is right that no search gets quicker by it, since the neighbours cover until the server joins.
What changes is that writes claim their room before the join, so that being in sync and the promise now begin at the same moment.

## How

An owner stays one while it is out of sync, and its neighbours answer for its share. So a move to it was always safe. It was only of no use while nobody knew its counts.

1. `Reentry` has the server report nothing as searchable, so that no leader pledges it. Once it has caught up in all its groups, it tells the placer.
2. `Readmission` says so ten times a second to all who watch its counts. For 1 s after each such message, placement and the steward go by the map as it will be after the join. So claims begin, and moves and new listings go to it.
3. When claims have gone on for 0.5 s, the root counts the words, as it does for a router that is about to turn green. If they are level, the server joins.

The state is in no map. A flag there would have changed three stored formats, and an entry in the registry would count as a change of the catalogue, which forks are judged by.
Soft state also lapses by itself if the server fails again, so that writes wait at most 1 s more for its room.

## What it costs

Its groups have two copies in sync for longer. So a group with fewer than two waits for nothing, the rest wait for at most 15 s, and for 1 s if another server is down or another group needs a whole copy.
A server of 200,000 listings took 3.5 to 9 s under load, nearly all of it to count its words. Before that, its groups [wait for each other's indexes](restarting.md#joining-all-groups-together) for up to 20 s.

At first it also waited after a restart of every node. All servers were then counting their words on full cores, so eight groups lacked their third copy for the whole 15 s. A server that has seen one of its groups with no copy now waits for nothing.

| `verify`, 4 servers on 5 shared cores, load average 80 to 150 | |
|---|--:|
| Faults: kills, restarts, pauses, cuts and emptied disks | 10 |
| Readmissions, s | 0.7, 2.0, 2.1, 2.2, 2.4, 2.8, 4.6, 7.4 |
| Worst word while a server was away | 1.88x |
| Worst of 103 healthy looks, 8 of them at a return | 1.28x |

## Beside servers of level 16

Nodes of feature level 16 do not know the message. So during the upgrade from `7b49efde` a server joins as before, and `bin/try-upgrade` from that release exits with 3.
That is the old release's doing. The same script and checker, with six servers on three full cores, each server away for 30 to 60 s:

| Restarts, one run each | Returns at level 16 with a word above 1.3x | Worst healthy look | Healthy looks above 1.3x | Other promises |
|---|---|---|---|---|
| `7b49efde` to itself | 7 of 9 | 1.74x | 13 of 220 | Held |
| `7b49efde` to this build, with tests on the same cores | 8 of 8 | 1.67x | 18 of 274 | Held |

The second run's one return at level 17 peaked at 1.22x.

No new release can keep the promise there. When the first server restarts, every leader is old, and an old leader goes by the map alone:

1. It gives listings only to members that are in sync. So the server gets none in a group before it has joined that.
2. It checks no write while any server of a small cluster is out of any group.

Take the instant at which the server joins its last group. Until then clients could write a word to whichever listings they liked, unchecked, in groups that it is not in. It can neither see those writes in time nor hold them up. So they choose the ratio at that instant, whatever it has counted before.
The same holds for every later return while one old server leads a group, and a server that is taken back is old itself.

Staying out of one group until a count is level would make the excess rarer in `verify`. But no word would be level any sooner, health is yellow until then anyway, and that group would lack its third copy for longer. It was not built.

## The margin

In an earlier upgrade one look, at 1.309x, came just after the last restart, which was at level 17. The logs were not kept. The count had accepted words up to 1.3x, which is above their caps, so a falling mean could take one past it.
It now asks for 1.29x. That fits, but is no proof: on a starved machine the leaders' trust of 1 s could also have lapsed.

Before that change, `bin/try-upgrade` from this build to itself, which is all at level 17, exited with 0. Its nine readmissions took 1.8 to 8.2 s. The worst word reached 2.30x while a server was away, and 1.28x in 242 healthy looks.

## Joining at once

All of the above tied the third copy to the words, so three timers had to cut the wait short: 1 s, 15 s and 20 s. Each was a way to join unlevelled. From feature level 18 the two are separate.
The server joins each group as soon as it can, and the map marks it as returning. Routers then ask its neighbours for its shares, as they did while it was away. `Takeover` clears the mark after the same count as before, and has no limit.

| The mark is kept | Verdict |
|---|---|
| Nowhere: the server refuses searches | Every search would pay a second round trip, and status could not say it. |
| As the mark of a filling | A new server would answer nothing for the many minutes that it fills. |
| In the registry | Each return would count as a change of the catalogue. |
| **In the server's entry** | Chosen. `map.log` gets format 18. Servers store the map as before, without the mark, since they use that copy only to judge later maps. |

The mark is the version of the join, so a late command cannot end a later return. While another server is away, no promise is due and two servers' covers would be costly, so it takes over at once, and the last to return waits.
A neighbour that is filling does not cover. Otherwise the first server to be ready after a whole restart would answer for all.

This makes no search quicker, and no word level sooner. The gains are the third copy, which is back as soon as the index is, and that a server answers for its shares only when the promise holds.
`verify` lets a server that is covered in all its groups excuse the cluster for 15 s, the old limit, and then judges every look. The cost is that neighbours cover for as long as a server that lacks many listings needs to get them.

Leaders of 0.3.0 know only the old way. It stays while the level is 17, so that an upgrade keeps the promise as before, and can go with that level.

A server stays marked as filling for some seconds after it has taken over. Deletes that hollowed it then could make it look far short again, which suspended the promise. A leader now judges that once for each return (`WatcherTest.deletesThatHollowAServerAfterItsReturnDoNotSuspendThePromise`).

`bin/try-upgrade` from this build to itself ran twice, on four cores at a load average of 100 to 230, where writes stalled for up to 46 s. Both exited with 3.
The first, before that change, had 11 of 223 healthy looks above 1.3x, some after a takeover. Its logs were not kept, so whether that or a late server caused them is not known.
The second had one of 201, at 1.35x. That server was still covered, and took over after 18 s. Its other eight returns took 1.1 to 11 s. A quiet machine has not been tried.
