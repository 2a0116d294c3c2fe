# `docvalue_fields` in many formats ended a router

Status: fixed
Kind: crash or hang

**Found by** a tester of ranking.

**How it showed.** 10,000 dates in 1,000 formats ran a router out of memory.

**Cause.** A hit's fields were built as a tree, and copied, before the response's budget saw them.

**Fix.** Each value is printed straight into the response.

**Test.** `SearchLimitsIT`, the search `many formats`.

**Cost.** None.
