# `DELETE /jobs%20` deleted `jobs`

Status: fixed
Kind: lost data

**Found by** a tester of clients, as a lead.

**How it showed.** OpenSearch gives a 404.

**Cause.** Every name in a URL was stripped of spaces.

**Fix.** Names are taken as they are given.

**Test.** `AdminRequestsTest.aNameWithASpaceIsAnotherName`.

**Cost.** A list such as `a, b` needs its space taken out, as in OpenSearch.
