# A delete by query can delete a listing that a later update found unchanged

Status: fixed
Kind: lost data

**Found by** a tester of the fix for [given-up deletes by query](held-by-query-deletes-later-write.md).

**How it shows.** A client upserts a listing while a delete by query that matches it runs or is held up. The content is the same, so the answer is `noop`, and the listing is then deleted. OpenSearch does the same.

**Cause.** A noop makes no version. A leader knew only its group's last 10,000 since it started.

**Fix.** A noop now changes the id's [stored stamps](../stamps.md). We had thought that this would cost what a write does, but it needs only a header row.
Refusing every delete once any noop may have been forgotten was rejected: a restart or a busy feed would then leave a long delete with nothing but conflicts.

**Test.** `WritesByQueryTest.aDeleteByQuerySparesALaterNoopHoweverManyFollow`, and the three tests after it.
