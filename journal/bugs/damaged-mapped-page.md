# Damage to a mapped index file can give wrong hits until the next checksum round

Status: fixed
Kind: wrong answer

**Found by** a tester of the manual's caveats, with [a delete by query](flipped-index-bit-deletes-listing.md), which no longer trusts such a hit.

**How it showed.** A bit flipped in a file that a server had mapped. Searches matched or missed a listing wrongly for up to five minutes, and the index was then rebuilt.

**Cause.** A mapping shows every later write to its file, and Linux reads evicted pages again unchecked.

**Fix.** Every base, served or standby, is read into private memory and checked there. Searches and folds read only that copy, so the file can even be cut short.

A base that has no room for its copy is not searched. A fold waits for memory as it does for disk, and an index whose files do not fit at a start stays closed while others cover. Health names the server.

At first such a base was mapped instead, since refusing it would stop servers that worked. That left it as open to damage as before. A file that was cut short could also end the server:
Java turns only some reads of an unreadable page into exceptions, and a vector's load died of `SIGBUS`. Mapping is now the option `evenkeel.mapIndex`.

| When memory runs out | Chosen? |
|---|---|
| Close the index at the first fold that does not fit | No. Servers fill at the same pace, so all would close together, and no one could cover |
| Let the fold wait, and close the index once deltas pile up | Yes. With 32 MiB for copies on each of three servers, health was yellow by 44,000 listings, and searches were whole at 99,000. By 120,000 they got a 503 |
| Stop the writes instead of closing | No. One short server would stop its groups' writes, though two others could cover, and it cannot see whether they can |
| Close an open index when another process takes the memory | No. That is a sure outage to avoid a possible one, and a server that Linux ends is covered like any other |
| Keep a tenth of the memory free, as when mapping | No. A machine of 128 GiB would refuse with 12 GiB free. The reserve is 256 MiB |

The free memory was also read without `memory.high`, so a unit that Linux was throttling at 2 GiB seemed to have 50 GiB to spare. The lower limit now counts.

A mapped base cannot be made safe:

- Checking a page as Linux reads it needs `userfaultfd` or fs-verity, which a container or a file system often lacks.
- Checking before or after a search proves nothing, since the page can be evicted and read again in between.
- Mapping a nameless copy of the file would pass the open test, whose damage comes by the file's name. A faulty disk damages that copy just as well.

Only a page cache of our own would do. Every reader of a base takes it for flat memory, so that means rewriting the kernel, with a lookup at each access. It has not been tried.

**An assumption.** Memory must keep what was written to it. A bit can flip after the last check, in the data or in the checker, and until then the run equals a sound one. Asking two servers only moves the gap to the router.
So no fix is possible: use ECC memory. Copies are checked every five minutes, and before and after each fold, which bounds how long a flipped bit in one lasts.

**Test.** `DamagedIndexTest.aBaseThatHasJustBeenDamagedGivesNoWrongHit`, `CopyRoomTest.damageDoesNotReachABaseThatHasNoRoom`, `ScarceMemoryTest` and `SpareMemoryTest`.

**Cost.** The index was resident before too, but as cache. A full server now holds its 1.6 GiB itself, and a fold holds the new base beside the old for a moment. So the manual allows 4 GiB where it allowed 3.
Searches run the same code.
