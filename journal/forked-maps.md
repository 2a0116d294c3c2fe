# Two histories of the map are never merged

**The problem.** Up to feature level 16, two maps that had both changed were merged item by item, by dates. Each fix of that merge left another loss:
[256 changes undid the other side's](bugs/declared-lost-behind-a-complete-partition.md), [an alias lost an index](bugs/merge-drops-a-templates-alias.md), [a field got one of two types](bugs/k8-rare-losses.md), and [a slow clock renamed an index](bugs/slow-clock-gives-the-name-to-the-new-index.md).
Five tests showed them. A deletion on one side also deleted an index that the other still used, and of a group that both sides wrote to, one log won. No merge is right for any of these.

| Option | Why not, or why |
|---|---|
| Mend the merge | A field has one type, and a listing one content. Something has to be dropped in silence |
| Never merge at all | Every restore of the coordinators would need an operator, though their old map is only an ancestor |
| A hash of each version's parent | It tells an ancestor only if every hash is kept, and log shipping changes the registry all day |
| **A version vector over the catalog** | One count for each leader that changed something. An ancestor is taken over whole, and anything else is a conflict |

The vector is an entry of the registry, so no store changes its layout. It costs about 17 bytes a leader, and keeps 1,024. What is older passes for a fork, which costs an operator's time and no data.
Each step of the map names the count that it follows, or a running server could put the other side's steps on its own map. Each probe's answer names it too, or a leader would note the other side's commits, and have sound copies distrusted.
So does each command, so that it finds its own side's leader. A router that passes to the other side forgets the commits that it has seen.

## Forks of a group

Counting the catalog alone is not enough. Two sides that only take writes have equal catalogs, and would be joined by epoch. So a version also counts if a group evicts a running server or goes on without a lost holder **while a coordinator is missing**. Both sides of a partition miss one.

That still left a side that has all its servers, and evicts nobody, while the other declares them all lost and starts new ones. It passed for the other's past, and took its deletions. So a leader whose map is vouched for also counts once when a coordinator has been missing for 2 s.

A [stale server under restored coordinators](bugs/stale-server-evicts-the-current-ones.md) can fork a group with no coordinator missing. That is prevented where it can be, and counted otherwise.

| Also tried, on paper | What broke |
|---|---|
| Count every election, or every `declare-lost` | Restored coordinators elect a leader, and may need a `declare-lost`, before they hear the server that knows most |
| Count each server that is marked down | An operator who stops a server to give it its newest disk would fork the map |
| Count every eviction | Restored coordinators rightly go on with some groups before the servers of others have started. And every server would store the map at each eviction |
| Hold every change of the registry until all servers are heard | After a power cut that kills one machine, backups would stop. The price of not doing so is a fork if that one server alone knew the last change |

## The side that loses

Both sides have used the same epochs and positions for different entries, so no copy of the losing side can be caught up. The server takes a checkpoint, empties its store in one step, and joins as a new one. The checkpoint's name records that it is of a fork, since a later map may come to cover its epochs.
Before that it asks every coordinator for 3 s, or a server that merely restarted would desert a side that is still running.
The comparison goes by content alone. Terms had dropped a write whose term was lower and whose version was no higher.

Two servers of a group can also write with no coordinator at all, and leave no trace in the map. So one that is running when it learns that both were declared lost compares by content too.
So does [one that was stopped first](bugs/stopped-lost-servers-go-by-terms.md), in the groups that lost two holders, unless the coordinators confirmed its stop. Comparing all by content would put every listing that was since edited or deleted into the files of an ordinary loss.

Rival leaders used to hand over, which was a merge. Now both go on until the operator stops one. A leader does not skip past the versions of a fork, or the two would do so in turn for ever.

## What had to stay

`Level16Dates` and `Level16Merge` hold the old dates and the old merge, about 550 lines. At level 17 nothing but the date of the last change is read from them.

- The dates, because at level 16 this release and `7b49efde` apply one log, and must make the same text. A server of that release also refuses a map whose dates do not explain its entries.
- The merge, because a log holds the command and not its result. A leader of `7b49efde` can log a merge of two forks during an upgrade, and a stored log can have one after its last checkpoint. Replaying it in any other way gives coordinators different maps under one version, and later commands different outcomes.

Dropping only the joining of aliases and fields would have saved 200 lines, and could then have lost an index in silence. Both files can go in the first release that need not open a `map.log` of format 9.
`Level16MergeTest` merges 300 random pairs of forks, and compares the checksums with those that `7b49efde` gives.
