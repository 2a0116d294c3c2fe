# Two loads into one index at once can lose the record of one feed

Status: open
Kind: wrong answer

**Found by** a review of [the record of feeds](../what-a-feed-means.md).

**How it shows.** One load records `--no-quotes` for its feed while another is about to record its own. Both succeed, and the first record is gone. That feed's next file, loaded without the option, has `"Baker"` stored as `Baker`, with no note.

**Cause.** `FeedRecord.save` reads the mapping's `_meta`, adds to it and puts it back. A `PUT _mapping` replaces `_meta` whole, so what was saved between the read and the write is lost. Both loads must have something new to record.

**Why it is open.** A mapping has no conditional write. Reading the record back would narrow the gap and not close it.

**Test.** `ConcurrentWritesIT.aFeedKeepsItsRecordIfAnotherIsLoadedBesideIt` is expected to fail. A proxy places the one load between the other's read and write.
