# `DELETE /jobs%20` deleted `jobs`

Status: fixed
Kind: lost data

**Found by** a tester of clients, as a lead.

**How it showed.** OpenSearch gives a 404.

**Cause.** Every name in a URL was stripped of spaces.

**Fix.** A space around a name is a 400. A first fix took names as given, and a tester of it showed that `DELETE /x-*,%20-x-keep*` then deleted `x-keep`.

**Test.** `AdminRequestsTest.aSpaceAroundANameDeletesNothing`.

**Cost.** A list such as `a, b` needs its space taken out.
