# Carrying a log on after a restore in place

Users think of `jobs` as one index, though it was deleted and restored on the way. So a snapshot of the old one should reach the new one's moments.

| Question | Chosen | Not chosen |
|---|---|---|
| Where the new log begins | At a snapshot, called a sequel, which shares the restored one's layers | A note that joins two logs would need every older log for ever. |
| When it is taken | Before the index opens | Afterwards, the first writes would have no moment. |
| Who sees it | Nobody. It goes with the last snapshot that leads to it. | In lists, it would upset scripts that keep the last so many. |
| Which restores have one | Those under the name of an index that this cluster has deleted, or has lost with [old disks](log-timelines.md) | A copy in another cluster would pass for the original's future. |
| What a moment gives, `latest` included | The last index that had opened under that name, unless it had been deleted without a write | The very last would keep a restore to a wrong moment from being done again. |
| If the repository takes no writes | After 30 s the index opens, and a job of its own takes the sequel later | A full repository would keep a restore from ending. |
