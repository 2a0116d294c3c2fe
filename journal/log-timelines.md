# Branches of the shipped log

A whole cluster that is put back from old disks uses map versions, index numbers, epochs and sequence numbers again. Its repository then holds two histories. Read as one, they [skipped new writes](bugs/log-skips-writes-after-old-disks.md), [undid shipped ones](bugs/old-disks-undo-shipped-deletes.md), [revived given-up ones](bugs/fresh-snapshot-gets-given-up-writes.md), and ended the logs of [undeleted](bugs/undeleted-index-has-a-dead-log.md) and [lost](bugs/index-younger-than-the-disks-loses-its-log.md) indexes.

## Design

1. Each history is a **branch**: an empty file whose name has the cluster, a number and a random label. The uuids of its snapshots, rounds and global changes start with the label. Files with no known label, such as those of `2e4dda70`, are on the first branch.
2. Before a router writes such a file, the servers note its time in their record stores. If no server knows of the branch's newest file, every disk went back, and the router begins the next branch. Rounds, snapshots and restores to a moment all check.
3. A replay follows the rounds of one branch only.
4. A new branch's log begins at a [sequel](sequels.md) of the indexes that came back. Earlier snapshots lead to it, as after a restore in place.
5. `latest` passes over a branch on which the chosen indexes have taken no write, and so rolls forward. For the time before the sequel, the leaders say whether they have kept a write that is later than the given-up branch.

| Question | Chosen | Not chosen |
|---|---|---|
| Who is the witness | The servers, whose notes go back with their listings | The map would need a version for each round, or miss disks that were copied while they ran. Comparing marks and times [raised false alarms](bugs/router-failover-rescans-a-quiet-index.md), and cannot place a snapshot. |
| When to branch | When the disks went back | At every start of the cluster, each group would have to record its marks before its first write. |
| Where the new log begins | At a hidden snapshot | Replaying the old branch up to the fork needs those marks. |
| Some server kept its disk | The branch goes on, and lost writes stay in it | That server gives the map back, so no mark is used again. |
| Every server began empty | The same, unless a group's mark falls and its epoch has not risen, or the map has [an index whose log ended](bugs/old-map-and-new-servers-hide-later-writes.md). A server keeps the time of its empty start. | Drains during a repository's outage would lose its moments, and after a total loss `latest` would be nearly empty. |
| Some running server is silent, and no other knows | Wait | A plain restart would pass for a return. |
| Where the label goes | In the uuid | A new field would change the repository's format. |

## Cost

- Each round sends every server two small messages, and each server syncs one row. The round waits for the first server that knows the last file, and for two syncs. This was not measured on many machines.
- A snapshot lists the log twice, and a restore to a moment once more.
- After a return, the log waits for one scan of the logged indexes. Moments until its end are refused.

## Limits

- A return is noticed once the given-up history has written to the repository at feature level 16. Before that, only a falling mark shows it.
- Disks from before the log was turned on, or from `2e4dda70`, do not prove that they dated their writes. `latest` is then refused until the next write, and the error names the end of the given-up branch.
- A snapshot that begins while no server answers takes the last branch. If the disks turn out to be old, it fails and says so.
- If the only servers that outlast a loss were down before it, they [pass for old disks](bugs/stale-survivor-passes-for-an-old-disk.md).
- Two running copies of one cluster pass for each other's past, so they must not share a repository.
