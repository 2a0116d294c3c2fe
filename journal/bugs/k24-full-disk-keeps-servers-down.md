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
