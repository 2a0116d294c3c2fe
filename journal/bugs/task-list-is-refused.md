# The high-level client could not list tasks

Status: fixed
Kind: other promise

**Found by** a tester of clients, as a lead.

**How it showed.** `tasks().list()` was always a 400.

**Cause.** The client always sends `wait_for_completion=false`.

**Fix.** That value is accepted.

**Test.** `AdminRequestsTest.tasksAreListedAsTheHighLevelClientAsks`.

**Cost.** None.
