# Damage to a mapped index file can give wrong hits until the next checksum round

Status: partly fixed
Kind: wrong answer

**Found by** a tester of the manual's caveats, with [a delete by query](flipped-index-bit-deletes-listing.md), which no longer trusts such a hit.

**How it showed.** A bit flipped in a file that a server had mapped. Searches matched or missed a listing wrongly for up to five minutes, and the index was then rebuilt.

**Cause.** A mapping shows every later write to its file, and Linux reads evicted pages again unchecked.

**Fix.** Every base, served or standby, is read into private memory and checked there. Searches and folds read only that copy, so the file can even be cut short.

Copies cannot be evicted, so a server reads its machine's and control groups' free memory five times a second. When under a tenth is left, the smallest copies give way: each file is mapped, checked,
and moved to its copy's address in one step. A damaged file never takes a copy's place. Copies come back when there is room.

**What is left.** A base without room is as open to damage as before, and the server logs that. Its pages must come from the disk again, and Linux hands them to a search with no step of ours in between. Each way round that fails:

- Refusing to serve it would stop servers that work today.
- Checking a page as Linux reads it needs `userfaultfd` or fs-verity, which a container or a file system often lacks.
- Checking before or after a search proves nothing, since the page can be evicted and read again in between.
- Mapping a nameless copy of the file would pass the open test, whose damage comes by the file's name. A faulty disk damages that copy just as well.

Only a page cache of our own would do. Every reader of a base takes it for flat memory, so that means rewriting the kernel, with a lookup at each access. It has not been tried.
Against faulty memory no fix is possible, since a page can change between any check and its use.

**Test.** `DamagedIndexTest.aBaseThatHasJustBeenDamagedGivesNoWrongHit`. `CopyRoomTest` covers giving way, and shows what is left.

**Cost.** The index was resident before too, but as cache. A full server now holds its 1.6 GiB itself, and a fold holds the new base beside the old for a moment. So the manual allows 4 GiB where it allowed 3.
Searches run the same code.
