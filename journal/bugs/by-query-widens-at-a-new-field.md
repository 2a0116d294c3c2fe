# A write by query took more listings once a new field was mapped

Status: fixed
Kind: lost data

**Found by** a tester of recent fixes.

**How it showed.** A throttled delete had a clause on an unmapped field, such as `note:""`. Another write mapped that field, and the delete removed listings that had not matched. A reindex copied 60 of 600, because the new field made a dropped stop word required.

**Cause.** Each page read the query under the newest mapping. A clause without terms matches nothing on an unmapped field, but is dropped or matches everything on a mapped one.

**Fix.** Once the mapping has changed, a reindex keeps the first reading of its query. A hit of a delete or update must match the query as both the first and the newest mapping read it. The first alone would not do: it would miss that a `must_not` on the new field protects a listing.

**Test.** `LongOperationsIT.aDeleteByQueryTakesNoMoreWhenAFieldOfItsQueryIsMapped`.

**Cost.** After a change of the mapping, each page parses its query twice, and runs both if they differ. A new field can still make a running delete or update take fewer listings.

That fix was not enough, and was [replaced](new-field-changes-a-running-query.md).
