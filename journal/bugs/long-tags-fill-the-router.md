# Highlighting with long tags could fill a router's heap

Status: fixed
Kind: crash or hang

**Found by** reading, for the mistake of [many formats](many-formats-kill-the-router.md).

**How it showed.** By the code, tags of 200 characters around 400,000 words make 80 million characters, in each of up to 100 fields.

**Cause.** A hit's fragments were built before the response's budget saw them.

**Fix.** They are counted as they grow.

**Test.** `SearchLimitsIT`, the search `long tags`.

**Cost.** A hit's highlights are limited to 8 Mi characters, four times the largest listing.
