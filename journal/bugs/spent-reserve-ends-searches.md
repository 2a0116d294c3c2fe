# Once the reserve was spent, servers' own writes failed their stores

Status: fixed
Kind: crash or hang

**Found by** an independent check of the handling of full disks.

**How it showed.** Another program kept three disks full, and deletes spent the reserves. About 70 s after the last one, every store failed and every search was a 503.

**Cause.** Servers went on deleting old receipts. Each such write gave 128 KiB of the last MiB to the other program. The disk's level was also remembered for 10 ms, in which quick writes could spend that MiB.

**Fix.** An exhausted server trims no log or receipts, and its groups log no moves of any kind. An eighth of the reserve is kept for writes that cannot be refused. A full disk's level is read again after each write.

That left each new epoch and each change of an index, which gave away 128 KiB whatever its size: a reserve of 12.5 MiB lasted for 97 writes of 5 kB. Two more changes followed.

- Most of what is drawn is at once allocated to the write-ahead log, where no other program can take it. A coordinator does the same for `map.log`.
- A store whose write finds no room stays open, and is read as one on a hanging disk is. It is opened again only once there is room for that. Before, it was closed at once, and could not be opened.

A server that was restarted in that state could still not open its store. Opening flushes the write-ahead log, and rejoining logs new epochs.

| Option | Verdict |
|---|---|
| Open it for reading only | A new run is in sync nowhere until it has logged an epoch, so it could answer nothing. |
| Delete the search index to make room | There would be none to build it again, so searches would still fail. |
| Open without the flush | The checks for a lost log rely on that flush, and the epochs need room anyway. |
| A second reserve, which a running server cannot spend | Chosen. Opening repays its loan from the logs that it deletes, so a start costs about 600 KiB. |

The temporary folder is often on the same disk, so native libraries are now unpacked in `/dev/shm` when it has no room.

**Limits.** A program that is still writing can take the loan. A server that only reads cannot start a new epoch until it is restarted, or has room.

**Test.** `FullDisksTest.serversDoNoHousekeepingOnExhaustedDisks`, `FullStoreTest` and `FullDiskIT`.
