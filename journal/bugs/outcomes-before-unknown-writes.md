# A write that got a 500 was applied after a later noop, 404 or write by query

Status: fixed
Kind: lost data

**Found by** testers of the core and of the manual's caveats.

**How it showed.** With two members paused, a delete got a 500, and an update that put the listing back got `noop`. The delete then committed
(noop-update-before-unknown-write). An update's 404 and a delete by query's `deleted: 0` were overtaken alike (unlogged-outcomes-before-unknown-write).

**Cause.** Those outcomes came from a read at the commit position, and had no place in the log. A reindex also ignored the servers that its refresh named.

**Fix.** `DocumentClient.settle` has groups commit an empty part, after the router's own abandoned writes to them have ended. An update that ends without a write,
for whatever reason, settles its group and starts again. A write by query or reindex settles every group and refreshes, and is a 503 if either fails anywhere.

**Test.** `UnloggedOutcomesTest`, and `GivenUpWritesTest.settlingFailsWhileAWriteIsLoggedButNotCommitted`.

**Cost.** Such an update takes a sync and a second read, and fails when a write would. A write by query takes a sync of every group, and does nothing while
any group refuses writes.
