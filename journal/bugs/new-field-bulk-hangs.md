# A bulk waited for silent coordinators once for each listing with a new field

Status: fixed
Kind: crash or hang

**Found by** a tester of the clients.

**How it showed.** Without a majority of coordinators, each such listing took 8 s, and the rest of the bulk waited for all. It was sent long after its client
had left, which is [another bug](write-outlives-its-client.md).

**Cause.** Each job proposed its mapping, or its index, and waited out its own timeout.

**Fix.** After one change or confirmation of the map finds no answer, the request's other jobs that need one get the same 503 at once.

**Test.** `BulkCostsTest.newFieldsWaitForTheCoordinatorsOnlyOnce`.

**Cost.** None.
