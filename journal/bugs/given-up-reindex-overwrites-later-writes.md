# A reindex that was given up overwrites later writes

Status: open
Kind: lost data

**Found by** reading the [order of arrival](../order-of-arrival.md).

**How it shows.** A client gives up on `POST /_reindex` behind a proxy that hides the close, and writes a listing of the destination. The write is acknowledged, and the reindex then replaces it with its copy.

**Cause.** A reindex overwrites by design, for hours, so its writes do not yield. OpenSearch documents that it replaces whatever has the same id, and has `op_type: create` and `version_type: external` for those who want otherwise.

**A fix, not built.** Compare each listing of the destination with the request's start, as a delete by query does, and count a conflict. But a conflict ends a reindex by default, so one that runs beside a feed to both indexes, as in a migration, would fail where it now succeeds. Skipping the listing instead would keep a partial upsert in place of the whole copy.

**Test.** `LateChangesTest.aReindexThatWaitsOverwritesNoLaterWrite`.
