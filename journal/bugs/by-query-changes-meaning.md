# A delete by query widened half-way when its index was redefined

Status: fixed
Kind: lost data

**Found by** a tester of the clients.

**How it showed.** A synonym was added while a delete by query ran. It deleted 1,701 listings where 1,000 had matched. With a synonym removed, a reindex copied 1,150 of 2,000. Neither reported a failure.

**Cause.** Each page is parsed again, under the newest definition. Only the weights and the aliases were kept.

**Fix.** It stops with an error at the first page that was searched under other analysis or another edition. Telling which queries a change leaves alone was not tried: a second run is safe.

**Test.** `LongOperationsIT.aDeleteByQueryStopsWhenARedefinitionGivesItsQueryAnotherMeaning`.

**Cost.** A redefinition ends the index's writes by query and reindexes, which must be run again.
