# Damage to a mapped index file can give wrong hits until the next checksum round

Status: open
Kind: wrong answer

**Found by** a tester of the manual's caveats, with [a delete by query](flipped-index-bit-deletes-listing.md), which no longer trusts such a hit.

**How it shows.** A bit flips in a file that a server has mapped. Searches match or miss a listing wrongly for up to five minutes, and the index is then rebuilt.

**What would fix it.** Searching only private copies of the files, checked in memory, shuts out a damaged file. It has not been tried. Such copies cannot be evicted, a fold would hold two at once,
and a standby copy would have to be read in before it serves. Against faulty memory no fix is possible, since a page can change between any check and its use. Checking each hit against its source would catch a false match, but
never a listing that was missed, or a wrong count.

**Test.** `DamagedIndexTest.aBaseThatHasJustBeenDamagedGivesNoWrongHit`.
