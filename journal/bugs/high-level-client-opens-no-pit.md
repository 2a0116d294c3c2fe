# The high-level client cannot open a point in time

Status: open
Kind: other promise

**Found by** a tester.

**How it shows.** `RestHighLevelClient.createPit` always gets a 400, "this request does not support having a body". So does Spring Data's `openPointInTime` on that client.

**Suspected cause.** The client sends a body beside the URL's parameters, and the route in `PointsInTime.routes` takes none.

**To try.** Accept a small body there and ignore it.

**Test.** `ClientCallsIT.aPointInTimeIsOpenedAsTheHighLevelClientAsks` is expected to fail. It sends such a request without the client.
