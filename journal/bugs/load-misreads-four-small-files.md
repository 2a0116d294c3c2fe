# Four small files loaded as other listings

Status: fixed
Kind: lost data

**Found by** a tester of clients.

**How it showed.** With exit 0, the list `101,102,103` became one number, and a table's `_id` column lost to its `id`. Five rows with the `_id` `nan` became one listing. The lines of a `_bulk` file of updates became listings.

**Cause.** Each check that catches a near relative left these out: pairs but not triples, placeholders in any id but `_id`, and every action but `update`.

**Fix.** `load` stops at a column whose values could all be lists of three-digit codes, at a table with both columns, and at an update's action line. It reports a row whose `_id` is a placeholder, unless that is a cluster's hit. Taking the table's `_id` without asking would have doubled feeds that are loaded already.

**Test.** `FeedsIT.aFileThatWouldLoadAsOtherListingsIsReported` failed without it.

**Cost.** Such tables need `--type`, `--id-field` or `--same-feed`.
