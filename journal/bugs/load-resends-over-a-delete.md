# `load` sent a bulk again over a later delete or edit

Status: fixed
Kind: lost data

**Found by** a tester of clients.

**How it showed.** A bulk was applied and its reply was lost. The application deleted one of its listings and edited another, and the second try undid both.

**Cause.** A write with an id was taken to be safe to repeat. That holds only if nobody else writes.

**Fix.** Each id is read before each try, and written with `if_seq_no` or as a `create`. After an unknown outcome, a row goes again only if its id is unchanged. An id that was never written and one that was written and deleted looked alike, so `_mget?deleted=true` shows a delete's version. Rows with one id go in separate bulks.
Two gaps remain. Until the cluster is at feature level 16, servers do not report deletes, so a listing that the lost bulk created can come back. And a `create` or an export's listing that is [delayed on its way](late-write-follows-a-newer-one.md) until after the second try looks new.

**Test.** `ConcurrentWritesIT.aBulkWhoseReplyIsLostUndoesNoLaterWrite` and `aBulkThatNeverArrivedIsSentAgainOverEarlierWrites`.

**Cost.** One `_mget` for each bulk, and smaller bulks where ids repeat. `ReadResult.Absent` has a version from level 16.
