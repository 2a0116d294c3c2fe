# A reindex that was given up overwrote later writes

Status: fixed
Kind: lost data

**Found by** reading the [order of arrival](../order-of-arrival.md).

**How it showed.** A client gave up on `POST /_reindex` behind a proxy that hid the close, and wrote a listing of the destination. The write was acknowledged, and the reindex then replaced it with its copy.
It also brought back a listing that was deleted later, even with `op_type: create`. Both it and a script by query could leave a listing that a later delete by query matched.

**Cause.** A task's writes did not yield, since a date that may drift by 2% says nothing after an hour.

**Fix.** Each copy, and each script's write, carries the task's start on its group's clock, which does not drift. The leader compares the id's stamps and the deletes by query with that. It now keeps those deletes for as long as their index exists, and not for 30 minutes.

| Option | Verdict |
|---|---|
| Yield as any write does | After 100 s, what was written 2 s before the reindex looks later. |
| The router reads each destination first | Doubles the reads, and a read gives no stamps for a deleted id. |
| Every later write is a conflict | A conflict ends a reindex by default, so one beside a feed to both indexes would fail. |
| Every later write is passed over | Keeps a partial upsert in place of the whole copy, unreported. |
| A noop if the listing was deleted, has the copy's source, or is known to be replaced whole; otherwise a conflict | Chosen. |

A delete that finds no index leaves no stamps, only a note in memory. So a reindex that creates its destination asks each group once whether there was such a delete of any id, and gets a 429 if so.

A delete by query already kept later writes. An update by query without a script changes no source.

**Tests.** `LateChangesTest.aReindexThatWaitsOverwritesNoLaterWrite`, `norDoesAReindexThatMakesTheIndex` and `LateTasksTest` failed before.
