# A deleted index's last writes could miss the log

Status: fixed
Kind: lost data

**Found by** restoring to moments on real processes, around deletions of the index. The restores got a 400, which said where the log ended.

| How it showed | Cause | Fix |
|---|---|---|
| An index was deleted seconds after its first snapshot, and the routers were killed. | The next router looked for deleted indexes only in the newest round, which can also be another cluster's. | It reads back through two minutes of rounds, or begins at a snapshot that is as recent. A field added since then is restored in the sources, but not mapped. |
| With a `log_interval` of a minute, a cluster grew from 3 servers to 6. Three groups had only new members 25 s later, and the index was then deleted. | A new member has no entries from before it joined, and nothing was left to scan. | A round begins as soon as half of some group's members are new. |
| No member had kept the writes when the index was deleted, and `latest` restored 1 of 2 listings. | The deletion discarded the listings before a scan could find them. | The version of the map that deletes an index gives each log a `Hold` on it, and the groups keep its listings until a round has released that. `latest` waits for that round. |
| A log was never closed, so later moments were refused (`deletion-races-the-last-round`). | One leader had not heard of the deletion, and the router forgot the index all the same. | The round waits for that leader. |

**Test.** `DeletedIndexLogTest`.

**Cost.** A deleted index's room returns after a round, which begins at once. While a repository is out it stays taken, and health says how to free it. Drains do not wait. Holds take feature level 16.
