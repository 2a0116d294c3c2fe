# Two loads into one index at once can lose the record of one feed

Status: fixed
Kind: wrong answer

**Found by** a review of [the record of feeds](../what-a-feed-means.md).

**How it shows.** One load records `--no-quotes` for its feed while another is about to record its own. Both succeed, and the first record is gone. That feed's next file, loaded without the option, has `"Baker"` stored as `Baker`, with no note.

**Cause.** `FeedRecord.save` read the mapping's `_meta`, added to it and put it back. A `PUT _mapping` replaces `_meta` whole, so what was saved between the read and the write was lost, an operator's own keys too.

**Fix.** `load` sends only what it changed, with `merge_meta=true`. The router merges that into the mapping from which it proposes the change, and starts again if another change came first. Reading the record back would only have narrowed the gap. A conditional write would have closed it, but needs a version that no reply shows, and a loop in the client.

**Limit.** A router of 0.3.0 refuses the parameter, and is sent the whole `_meta` as before.

**Test.** `ConcurrentWritesIT.aFeedKeepsItsRecordIfAnotherIsLoadedBesideIt`, `aRecordUndoesNoChangeToTheRestOfTheMeta` and `aRouterThatCannotMergeIsSentTheWholeRecord`.

**Cost.** One parameter that OpenSearch lacks. No message or stored format changes.
