# Damage to a mapped index file can give wrong hits until the next checksum round

Status: no fix is possible
Kind: wrong answer

**Found by** a tester of the manual's caveats, with [a delete by query](flipped-index-bit-deletes-listing.md), which no longer trusts such a hit.

**How it shows.** A bit flips in a file that a server has mapped. Searches match or miss a listing wrongly for up to five minutes, and the index is then rebuilt.

**Why no fix is possible.** A page can change between any check and its use, as any other memory can. Checking each hit against its source would catch a false match, but
never a listing that was missed, or a wrong count.

**Test.** `DamagedIndexTest.aBaseThatHasJustBeenDamagedGivesNoWrongHit`.
