# The high-level client cannot open a point in time

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** `RestHighLevelClient.createPit` always gets a 400, "this request does not support having a body". So does Spring Data's `openPointInTime` on that client.

**Cause.** The client sends a body beside the URL's parameters, and the route in `PointsInTime.routes` takes none.

**Fix.** The route takes a body of up to 64 KiB, and ignores it.

**Test.** `ClientCallsIT.aPointInTimeIsOpenedAsTheHighLevelClientAsks`. It sends such a request without the client.
