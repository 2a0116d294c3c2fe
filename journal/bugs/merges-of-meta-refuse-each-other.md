# Loads at once refused each other

Status: fixed
Kind: other promise

**Found by** a tester of [the merge of records](simultaneous-loads-lose-a-record.md), before its release.

**How it showed.** With 12 clients that merged their own keys into `_meta`, over half of the requests got a 429, and some a 500. And of six loads into an index that did not exist, four ended with "index already exists".

**Cause.** A merge told the coordinators that it wanted the whole `_meta`, so any two went against each other. A load that lost the race to create its index gave up.

**Fix.** `Wishes.toMergeMeta` makes a wish for each key. A load that finds its index created meanwhile starts again, having written nothing.

**Test.** `WishesTest` and `ConcurrentWritesIT.twoLoadsMayBothFindNoIndex`.

**Cost.** Such a load reads its file once more.
