# What misled a first reader

**The problem.** The manual had grown a sentence for each fixed bug, and had been checked only by those who knew the product.

**The trial.** A reader who had seen neither code nor journal followed only the manual, on one machine with three folders and three loopback addresses:
the release archive, three "machines" with TLS, 2,108 real adverts, a snapshot and a restore, and a rolling upgrade from `7b49efde` with 2,944. The README's demo and four commands ran from a fresh clone.
No listing was lost. Each machine of the upgrade was green again within about 15 s, and a snapshot from before it restored after it.

| What misled | Now |
|---|---|
| Three machines with one host name all ran `server-vm-0`. Health said only "1 of the first 3 servers are up". | Health and the manual name `--machine`. |
| The first command for a backup failed on several machines, with advice about a lost mount. Each node had its own `snapshots` folder. | Operations has the steps, with `snapshots.json`, and the error names that file. |
| A restore to `latest` lacked a write from a second before, and said nothing. It had not been shipped. | The command says when the log added nothing, and the steps say what `latest` has. |
| The upgrade's steps did not say how to replace the release, that `start` needs its options again, or when it is over. | They do. |
| Whether an upgrade can roll was given by commit hashes, which an operator cannot see. Four builds all gave 0.2.0. | This one is 0.3.0. The others are told apart by their feature level. |
| The trail of a write or a search named four classes, and skipped most hops between them. | Each trail has the main hops, with their nodes and jobs. |

The new steps for a backup and an upgrade were then followed from the archive of 0.3.0, and worked as written.

Naming servers after `--host` would have prevented the first. It was not done: a store keeps its server's name, so a changed default would stop every server whose `--host` is not its host name.
Numbering the earlier releases 0.2.1 and 0.2.2 was dropped too, since those builds would still say 0.2.0.

**Still missing.** `status` does not show which release each node runs. The leading coordinator logs whom the feature level waits for.
