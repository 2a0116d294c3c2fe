# Branches of the shipped log

A whole cluster that is put back from old disks uses map versions, index numbers, epochs and sequence numbers again. Its repository then holds two histories. Read as one, they [skipped new writes](bugs/log-skips-writes-after-old-disks.md), [undid shipped ones](bugs/old-disks-undo-shipped-deletes.md), [revived given-up ones](bugs/fresh-snapshot-gets-given-up-writes.md), and ended the logs of [undeleted](bugs/undeleted-index-has-a-dead-log.md) and [lost](bugs/index-younger-than-the-disks-loses-its-log.md) indexes.

## Design

1. Each history is a **branch**: an empty file whose name has the cluster, a number and a random label. The uuids of its snapshots, rounds and global changes start with the label. Files with no known label, such as those of `2e4dda70`, are on the first branch.
2. Before a router writes such a file, the **witnesses** note its time: the servers in their record stores, and the coordinators beside the map. A branch goes on only if the coordinators, or a member of every group, know its newest file. Otherwise the router begins the next. Rounds, snapshots and restores to a moment all check. Nobody noted files with no label, so they never go on.
3. A replay follows the rounds of one branch only.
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
| Every server began empty | The same, if the coordinators know the newest file | Three guesses did this before: that every server had started empty since, that no index had come back from a deletion, and that no mark had fallen within an epoch. Each was added for one bug. Together they still [dropped shipped writes](bugs/stale-survivor-passes-for-an-old-disk.md) and [mixed histories](bugs/old-map-and-new-servers-hide-later-writes.md). |
| `latest` where no server dated its writes | The new branch, if every range has taken as many writes as the old one has | Refusing until the next write would hit every plain upgrade from `2e4dda70`. An index that is not behind has either lost nothing or been used since. |
| Some running server is silent, and no other knows | Wait | A plain restart would pass for a return. |
| Where the label goes | In the uuid | A new field would change the repository's format. |

## Two running copies

A copy that is started from a cluster's disks lacks the newest file, and begins a branch. The original then lacked that branch, and began another, and so on, and each one's `latest` could give the other's writes.

Now a cluster that finds a branch which is under five minutes old, and which it does not know, asks about the branch before. If a server that noted that one's last file has been running ever since, the cluster was never put back or stopped. It marks the newer branch as a **rival**, with one more empty file, and goes on. No log leads to a rival. The copy finds its own branch marked, and stops with a 409 and yellow health until the original has written nothing for five minutes.

A copy that starts between two rounds knows the newest file, and goes on in the same branch. Each round therefore writes its time to the branch's `.head` file, and first reads that. If it is later than the writer's last, the writer lists the log.
Recent rounds after the last that a running server noted are [a copy's](bugs/clone-hides-the-originals-writes.md), if every group restarted before the first of them. They are deleted, and the copy then finds its last round gone.

| Not chosen | Why |
|---|---|
| List the log in every round | It has up to 86,400 files for each day. |
| Let a cluster that has restarted wait two intervals | It delays every restart's log, and proves nothing while the repository is out. |
| Drop only rounds without writes | A busy cluster's copy holds unshipped writes, so its first round has some. |
| Stop both when a given-up branch gains a file | A drill on a copy would end the backups of production. And the original notices the new branch before it writes another file. |
| Let any cluster go on in whichever branch it knows | An old site that comes back after a week would take the log from the one that replaced it. |
| Let each copy keep a line of its own | A third cluster that restores `latest` could not tell which is meant. |

## Cost

- Each round lists `branches/`, reads and writes one small file there, and adds one entry to the coordinators' log.
- Each round sends every server two small messages, and each server syncs one row. The round waits for a member of each group that knows the last file, and for two syncs. This was not measured on many machines.
- A snapshot lists the log twice, and a restore to a moment once more.
- After a return, the log waits for one scan of the logged indexes. Moments until its end are refused.

## Limits

- Disks from before the log was turned on, or from `2e4dda70`, do not prove that they dated their writes. If they lack writes, `latest` is then refused until the next write, and the error names the end of the given-up branch.
- A snapshot that begins while no server answers takes the last branch. If the disks turn out to be old, it fails and says so.
- If every server that knew the newest file is lost, and the coordinators were down when it was written or the cluster was at feature level 16, a branch begins needlessly. The reply to `latest` names the period.
- If a copy writes its first round in the instant between the original's look at `.head` and its own round, and is stopped before its second, that round stays, and hides later writes until the next snapshot. Closing this needs a conditional write, which folders on shared disks lack.
