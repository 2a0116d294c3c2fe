# A split during a load made searches partial

Status: fixed
Kind: other

**Found by** a tester of growth.

**How it showed.** For about 7 s, counts named all three founders as missing, though nobody was evicted.

**Cause.** Each half took all that was applied to be released, and owed it to searches. So every member refused the group until its index had writes that nobody had acknowledged.
That also let an edit be acknowledged, and a refresh end, before the indexes had caught up. Only the refusals hid it.

**Fix.** A half inherits the whole's `Releases`. A refresh waits for both halves of a group that splits under it.

**Test.** The three cases of splits in `TrailingIndexesTest`, which fail without the fix.

**Cost.** None.

## When all members lag

With that fix, on cores that other work filled too, 7 of about 140 searches were still partial, some before any server was added.

**Cause.** Members release new listings on an estimate of their index's pace, and refuse searches if they then miss the 2 s. All get the same writes, so they can miss it together. A router took any refusal by all members for an outage.

**Fix.** A refusal says whether the member only lags: it is in sync, its index follows the group, and its lease has lapsed for under 8 s. A member that lacks the search's map lags too.
If all members of such a group have replied, at least two, and there is still no answer after the usual wait, the search gets a 429. No estimate could have been safe, since the cores can be taken away after it is made.

**Test.** `LaggingTest`, and `TrailingIndexesTest.anIndexThatMissesItsTimeOnlyLagsButOneThatHasFailedDoesNot`.

**Cost.** Those searches are refused where they were partial. `Protocol.Reply` has a new component, so the fix takes effect at feature level 16.
