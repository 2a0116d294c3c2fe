# Full disks ended all searches, and health advised `declare-lost`

Status: fixed
Kind: crash or hang

**Found by** a tester of the operator's tools.

**How it showed.** Health was green at 99%. At 100% every server closed its store, searches found nothing, deletes failed, and health said to start or declare lost three servers that were running.

**Cause.** Nothing looked at the free space, and one failed write ends a server's run. That suits one bad disk, but equal disks fill together. Between runs a server did not listen.

**Fix.** Heartbeats carry each disk's level, and a leader refuses what its fullest member has no room for. A reserve covers deletes, compactions and restarts. Folds and compactions wait for room,
and a checkpoint that fails no longer fails the index. A server that cannot open its store answers at its address with the reason.

| Rejected | Why |
|---|---|
| Percentages alone | A disk of 1 TB with 100 GB free would be yellow, though a server needs a few GB. |
| Giving the reserve back whole | Whatever filled the disk takes it. It is given back write by write, with 128 KiB to spare. |
| Always evicting a full member | Disks that fill together would lose copies, and deletes would not reach the one that needs them. |
| Never evicting one | One full disk of three would stop all new listings, which it did not before. |
| Keeping a store open after a failed write | Its log may be torn, and every rule about damage assumes a fresh opening. |

**A wrong guess.** At first compactions were not to touch the reserve. Three servers then filled a shared tmpfs of 900 MB with 34,000 listings of 6 KB, and deleting 12,000 left it at 97.5%.
With compactions that borrow the reserve, the same steps left 92.2%. In both runs, with the disk filled again before each 1,000 deletes, about 5,650 went through before the first 429, and counts stayed exact.

**Test.** `FullDiskIT`, `FullStoreTest`, `FullDisksTest` and `DiskSpaceTest`.

**Cost.** 64 MiB of disk for each server, and one `statvfs` for each batch that is written.
