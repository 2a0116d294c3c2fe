# A null list of ids let a delete by query take every listing

Status: fixed
Kind: lost data

**Found by** a tester of clients.

**How it showed.** `must_not` of `ids` with null `values` deleted 10 of 10. So did a null `operator`, `fields` or `default_field`.

**Cause.** [The earlier fix](slips-delete-everything.md) listed five names that must not be null.

**Fix.** `NullOptions` lists the few that may be: `boost`, `_name`, and one end of a range. An empty field name, a `dis_max` of nothing and a null `max_docs` are refused too.

**Test.** `StatedDefinitionsTest.aDeleteByQueryRefusesWhatAFailedLookupLeaves`.

**Cost.** OpenSearch takes a range with only null ends. A write by query here does not.
