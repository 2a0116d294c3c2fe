# A split during a load made searches partial

Status: open
Kind: other

**Found by** a tester of growth.

**How it showed.** For about 7 s, counts named all three founders as missing, though nobody was evicted.

**Cause.** Each half took all that was applied to be released, and owed it to searches. So every member refused the group until its index had writes that nobody had acknowledged.
That also let an edit be acknowledged, and a refresh end, before the indexes had caught up. Only the refusals hid it.

**Fix.** A half inherits the whole's `Releases`. A refresh waits for both halves of a group that splits under it.

**Test.** The three cases of splits in `TrailingIndexesTest`, which fail without the fix.

**Cost.** None.

**Still open.** With that fix, on cores that other work filled too, 7 of about 140 searches were partial in each of two runs. Some came before any server was added.
The cause was not traced. Probably every member released new listings on an estimate of its index's pace, and then missed the 2 s.
