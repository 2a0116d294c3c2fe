# Once the reserve was spent, servers' own writes failed their stores

Status: partly fixed
Kind: crash or hang

**Found by** an independent check of the handling of full disks.

**How it showed.** Another program kept three disks full, and deletes spent the reserves. About 70 s after the last one, every store failed and every search was a 503.

**Cause.** Servers went on deleting old receipts. Each such write gave 128 KiB of the last MiB to the other program. The disk's level was also remembered for 10 ms, in which quick writes could spend that MiB.

**Fix.** An exhausted server trims no log or receipts, and its groups log no moves of any kind. An eighth of the reserve is kept for writes that cannot be refused. A full disk's level is read again after each write.

**What remains.** Each new epoch and each change of an index is still a write. About 60 of them, on a disk that another program keeps full, fail the store. Avoiding that takes a store that can be opened for reading alone.
Each write gives away 128 KiB whatever its size: a reserve of 12.5 MiB lasted for 97 writes of 5 kB. Allocating the write-ahead log from the reserve should put the failure off, and has not been tried.

**Test.** `FullDisksTest.serversDoNoHousekeepingOnExhaustedDisks` and `FullStoreTest`, whose `aMegabyteOfSmallWritesFitsInAReserveOfTwelve` shows what remains.
