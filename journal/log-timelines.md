# Branches of the shipped log

A whole cluster that is put back from old disks uses map versions, index numbers, epochs and sequence numbers again. Its repository then holds two histories. Read as one, they [skipped new writes](bugs/log-skips-writes-after-old-disks.md), [undid shipped ones](bugs/old-disks-undo-shipped-deletes.md), [revived given-up ones](bugs/fresh-snapshot-gets-given-up-writes.md), and ended the logs of [undeleted](bugs/undeleted-index-has-a-dead-log.md) and [lost](bugs/index-younger-than-the-disks-loses-its-log.md) indexes.

## Design

1. Each history is a **branch**: an empty file whose name has the cluster, a number and a random label. The uuids of its snapshots, rounds and global changes start with the label. Files with no known label, such as those of `2e4dda70`, are on the first branch.
2. Before a router writes such a file, the **witnesses** note its time: the servers in their record stores, and the coordinators beside the map. A branch goes on only if the coordinators, or a member of every group, know its newest file. Otherwise the router begins the next. Rounds, snapshots and restores to a moment all check. Nobody noted files with no label, so they never go on.
3. A replay follows the rounds of one branch only. A branch has a new label [after each restart of all its servers](#two-running-copies), and only the last needs proof.
4. A new branch's log begins at a [sequel](sequels.md) of the indexes that came back. Earlier snapshots lead to it, as after a restore in place.
5. `latest` passes over a branch on which the chosen indexes have taken no write, and so rolls forward. For the time before the sequel, the leaders say whether they have kept a write that is later than the given-up branch.

| Question | Chosen | Not chosen |
|---|---|---|
| Who is the witness | The servers, whose notes go back with their listings, and the coordinators, who outlast the loss of every server | Comparing marks and times [raised false alarms](bugs/router-failover-rescans-a-quiet-index.md), and cannot place a snapshot. |
| Where the coordinators keep it | Beside the map, in `NotedFiles` | In the registry each round would be a version of the map, which every node receives. |
| The coordinators are down | The round waits 2 s for them, and not at all once they are known to be down | Waiting would stop the log. Their note is a second proof, so to lack it can only begin a branch needlessly. |
| The servers went back, and the coordinators did not | Their note counts only while every group is served, and `accept-rollback` clears it | Otherwise it would vouch for disks that they themselves have refused. |
| When to branch | When the disks went back | At every start of the cluster, each group would have to record its marks before its first write. |
| Where the new log begins | At a hidden snapshot | Replaying the old branch up to the fork needs those marks. |
| Some server kept its disk | It vouches for its own groups only | We first let any one server prove the branch, since it gives the map back. But it [stores the map only when its own groups change](bugs/kept-server-vouches-for-used-epochs.md). Storing every version would cost each of 2,000 servers a whole map for each round. |
| What a server's note covers | From level 17, the groups in which the router's map has it in sync or as a holder, for as long as it keeps those copies. If only a member that is catching up has the note, the router waits for it. `FileNotes` counts each group's copies, and the count is part of a note's key. | Notes of the in-sync set alone began a branch needlessly in 3 of 60 seeds: after a restart that set is one server, and the next restart may choose another. One note for the server [vouched for groups that it copied from old disks later](bugs/kept-server-joins-the-old-groups.md). A note in each group's log would travel with the copy, but wakes every idle group in each round, and changes the store's format. |
| Every server began empty | The same, if the coordinators know the newest file | Three guesses did this before: that every server had started empty since, that no index had come back from a deletion, and that no mark had fallen within an epoch. Each was added for one bug. Together they still [dropped shipped writes](bugs/stale-survivor-passes-for-an-old-disk.md) and [mixed histories](bugs/old-map-and-new-servers-hide-later-writes.md). |
| `latest` where no server dated its writes | The new branch, if every range has taken as many writes as the old one has | Refusing until the next write would hit every plain upgrade from `2e4dda70`. An index that is not behind has either lost nothing or been used since. |
| Some running server is silent, and no other knows | Wait | A plain restart would pass for a return. |
| Where the label goes | In the uuid | A new field would change the repository's format. |

## Two running copies

A copy that is started from a cluster's disks lacks the newest file, and begins a branch. The original then lacked that branch, and began another, and so on, and each one's `latest` could give the other's writes.

A copy that starts between two rounds knows the newest file, and may go on in the same branch. Its marks then [hid the original's](bugs/clone-hides-the-originals-writes.md), since a mark means nothing outside its own history.

So a label has one writer. From level 17 a cluster writes under a label only if some server has noted a file of it since that server started. Otherwise it proves the branch, and goes on under a new label with the same number. A restart loses no moment by this, and a copy has always restarted. Its label is a file in `branches/`, which every round lists anyway.

A cluster that finds labels which it never noted asks about its own last file. If all but one of each group's members have run ever since they noted that, it has lost no write, since a write takes two. It marks the newer labels as **rivals**, with one more empty file each, and goes on. A rival's files are read only with each other, and none is deleted. The copy finds its own label marked, and stops with a 409 and yellow health until the original has written nothing for five minutes. A label that has been used for five minutes is never marked.

| Not chosen | Why |
|---|---|
| List the log in every round | It has up to 86,400 files for each day. |
| Let a cluster that has restarted wait two intervals | It delays every restart's log, and proves nothing while the repository is out. |
| Delete the rounds that look like a copy's | We did, and it [deleted a cluster's own](bugs/paused-server-deletes-shipped-rounds.md). It also needed a file that was rewritten in each round, and left a race. |
| Let each round name the one before it | It changes the format, and places no snapshot. Two chains would still pass each other in turn, and the choice between them needs the same proof. |
| Stop both when a given-up branch gains a file | A drill on a copy would end the backups of production. And the original notices the new branch before it writes another file. |
| Let any cluster go on in whichever branch it knows | An old site that comes back after a week would take the log from the one that replaced it. |
| Let each copy keep a line of its own | A third cluster that restores `latest` could not tell which is meant. |

## When the original has restarted too

It then [looked just like old disks](bugs/copy-supplies-moments.md). But old disks were not running while the history that they lack was made. So once a server has noted a file, it stores the start and end of each of its runs: the end once a second, with no sync of its own. Any acknowledged write syncs it.

| The cluster | Then |
|---|---|
| Knows its own last file, and two servers ran when a label began that none has noted | The label is a rival, and the log goes on. |
| Is asked for a moment under a label that none has noted, and two servers ran between its beginning and the moment | 409. This covers a copy that shipped for five minutes unnoticed. |
| Is asked to replay a round that nobody noted, and then one of its own | 409. That is an original's last round, written in the instant that the copy began. |
| Is asked for a snapshot whose end nobody noted, and two servers ran from then until 5 s later | 409. A copy that was made while it was being taken has finished it first. |

One server is not enough, since a frozen one runs too, and takes no write. To have run at any time in the label's life is not enough to set it aside: a drill would then take the log from an original that had restarted a minute before.

## What the repository alone shows

We first held that no system could tell these two cases. Both arguments looked at one instant, and the runs part a round later.

| Case | What tells it | So |
|---|---|---|
| [A third cluster restores before the original's next round](bugs/third-cluster-reads-a-copys-rounds.md) | A running original marks the copy's label in that round. A dead one never does. | The restore waits until the branches change, or 90 s have passed since the last round of an earlier label. That is the longest interval and a restore's usual patience. The interval itself is not in the repository. |
| [A copy is made with its memory, and shares the label](bugs/copy-with-memory-shares-the-label.md) | Machines that were moved leave one series of rounds, and a copy leaves two. | A router's uuids count up from a random one, so its copy repeats them. A replay that reads a repeat gets a 409, and so does one that reads a round which was repeated within 90 s. The names keep their format. A router with no such memory takes a new label when it takes over the log, so its copy is a rival like any other. |

Overlapping marks would not show the second, since a router that was paused writes such a round too.

## What only the operator can tell

**A copy runs only while the original is down.** Take these steps:

1. Machines A stop. Their disks are copied to machines B, now or some time before.
2. B starts, takes writes, ships them and stops.
3. A starts on its own disks, and is asked for a moment of step 2.

If B was a drill, its writes are wrong there. If B was the standby site, they are the only right answer: A is a cluster on old disks. These are one run, with the same machines, bytes, clocks and requests. They differ only in what the operator meant B to be. So whatever refuses the first refuses the second. The same goes for `latest`, until A ships a write.

| Tried | Why it fails |
|---|---|
| Record hosts, machine ids or inodes with each label | B's differ from A's in both. |
| Have A leave a mark when it stops | It leaves the same mark in both, and none if it crashes. |
| Refuse if A has a write from before B began, which B lacks | A standby's disks lag too, and it misses a copy of A's last disks. |
| Let B ship only once an operator says that it is the cluster | B cannot tell that it is not A restarted, if the disks were copied block by block. So every restart would stop the log. |
| Restore it, and name the period in the reply | We did so at first. The wrong data is then in an index before anyone reads the reply. |
| Trust the rounds under a label that A has noted | It would spare disks that were copied while they ran. But a copy shares the label at level 16, or if it has the memory. |

A review that tried to refute this agreed with it. Even who wrote to B tells nothing, since a drill can replay real traffic, and a standby can be idle.

So the request must say what was meant. **A replay that reads a round which a later branch's disks lacked gets a 409, unless it has `include_given_up`.** The error dates both histories. The rule needs only the names in `branches/`, so it holds for a third cluster too.
A round that the asking cluster has noted is its own, whoever gave it up. Rounds with no label end their branch with no return, and are not refused.
The price is one option in the recovery from old disks. A program that lacks it gets a refusal, and loses nothing.

If A never starts again, or is cut off from the repository for over 90 s, a third cluster sees only B go on. It too must then ask for B's history, [if B's coordinators have other addresses, or its files are copies](bugs/copy-supplies-a-third-clusters-restore.md). Otherwise the repository shows a plain restart.

## Cost

- Each round lists `branches/`, and adds one entry to the coordinators' log.
- Each round sends every server two small messages, and each server syncs one batch, with a row for each of its groups. The round waits for a member of each group that knows the last file, and for two syncs. This was not measured on many machines.
- A snapshot lists the log twice, and a restore to a moment twice more.
- Another cluster's restore to a moment waits up to 90 s if the source has taken a new label that recently.
- After a return, the log waits for one scan of the logged indexes. Moments until its end are refused.

## Limits

- Disks from before the log was turned on, or from `2e4dda70`, do not prove that they dated their writes. If they lack writes, `latest` is then refused until the next write, and the error names the end of the given-up branch.
- A snapshot that begins while no server answers takes the last branch. If the disks turn out to be old, it fails and says so.
- If every copy of some group that knew the newest file is lost or replaced, and the coordinators were down when it was written or the cluster was at feature level 16, a branch begins needlessly. The reply to `latest` names the period.
- At level 16 every copy shares the label.
- A copy with its router's memory shows only once both have shipped a round, and only while the log has both rounds.
