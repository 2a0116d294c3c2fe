# A deleted index's last writes can miss the log

Status: partly fixed
Kind: lost data

**Found by** restoring to moments on real processes, around deletions of the index. The restores got a 400, which said where the log ended.

| How it showed | Cause | Fix |
|---|---|---|
| An index was deleted seconds after its first snapshot, and the routers were killed. | The next router looked for deleted indexes only in the newest round, which can also be another cluster's. | It reads back through two minutes of rounds, or begins at a snapshot that is as recent. A field added since then is restored in the sources, but not mapped. |
| With a `log_interval` of a minute, a cluster grew from 3 servers to 6. Three groups had only new members 25 s later, and the index was then deleted. | A new member has no entries from before it joined, and nothing was left to scan. | A round begins as soon as half of some group's members are new. |

**What is left.** Rounds can be held up while all of a group's members are replaced, or for longer than they keep their entries. A scan then finds the writes, and moments among them are refused.
If the index is deleted first, its log ends at the last round. For replaced members, a fix would join the histories of former ones, which the map does not list.

**Test.** `DeletedIndexLogTest`. The case in which no router runs is the known bug.
