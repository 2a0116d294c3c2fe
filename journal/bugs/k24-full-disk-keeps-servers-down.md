# Servers could not restart while another program kept their disk full

Status: partly fixed
Kind: crash or hang

**Found by** a tester of the known bugs.

**How it showed.** A program appended to a log whenever there was room. No restarted server opened its store in 45 s.

**Cause.** The room for opening was freed once, before the store's checks, and the other program had taken it by the first write.

**Fix.** The checks come first. While RocksDB opens, a thread keeps 1 MiB free from the reserves, and spends at most half of them on one try.

**Considered and dropped.** Handing over preallocated files would end the race, but RocksDB truncates each file that it creates, and its Java API cannot replace that. Opening it only for reading does not help, since a restarted group must store a new epoch.

**Cost.** Such a program gets more of the reserve: from 4 to 40 MiB a server in the case.

**Limit.** It is still a race. A program that takes every freed block at once can win it, and must then be stopped. Nothing is lost.

**Test.** `FullStoreTest.whatAnotherProgramTakesOfTheRoomForOpeningIsReplaced`. `itOpensBesideAProgramThatTakesEveryFreedBlockAtOnce` is expected to fail.

## Why the case showed again

It holds on idle cores, and showed at the first run on two busy ones. There were two causes.

- On busy cores, 11 of 20 tries lost the race. The pauses between tries double, so a server had only five in 45 s, and all three servers must open.
- A store that had opened could lose its first append, and then only read. Room was allocated to the log only if under 128 KiB was free, and only once.

A try whose loan was taken is now repeated at once, until half of the reserves are spent. A short log keeps less room free, so a try costs less.
On a nearly full disk, each append is allocated before it is written, with up to eight draws. That holds for the coordinators' log too.

| Beside the case's program, on two busy cores | Before | After |
|---|---|---|
| Opens with a log of 0.3 MB | 9 of 20 | 20 of 20 |

`FullStoreTest.anOpeningWhoseRoomWasTakenIsRepeatedOnHalfOfTheReserves` and `theLastFreeRoomIsKeptForAnAppendThatCountsOnIt` show the two changes.

On four crowded cores the case then held in two runs of three, and all nine stores opened with no pause. In the third, the starved servers were still comparing their logs after 45 s.
On two crowded cores it missed that time even with the other program stopped.

**Left.** With a log of 8 MB, no open of 8 succeeded before, and none of 6 with the repeats: each megabyte of the flush is another race.
Having the lender allocate 2 to 8 MiB ahead of each new table won 10 of 30, and was dropped. A try still lost 6 to 22 MiB of the reserves.

Opening without the flush, by `avoid_flush_during_recovery`, was tried beside the test's program on four crowded cores. All of 10 opens succeeded both with it and without, so that shows no gain.
It was not taken. RocksDB still creates a manifest, a log and an options file, so the race stays. And the old log would stay in use with nothing that notes its length, so its loss could go unnoticed once a later write had reached `SYNCED`.
