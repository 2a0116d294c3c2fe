# A router that could not confirm its map denied indexes, and used the one that an alias had left

Status: fixed
Kind: lost data

**Found by** CI, as a random failure of `VerifyIT`, and traced by testers of the core and of indexes.

**How it showed.** A router that was cut off while an index was created answered 404, or 200 with no hits. After a cut of just over a second
around an alias's switch, a write by query, a reindex, a scroll, an export or a bulk of two names used the old index.
The cases are cut-off-router-denies-index, stale-router-by-query and brief-cut-writes-to-old-index.

**Cause.** Catching up gave `false` after 1 s without the coordinators, and all but one of its callers went on with the map that they had.

**Fix.** `CatchUp` gives a confirmed map or a 503, so there is no result to ignore. The coordinators confirm it. If they have not within half a
second, the running servers are asked too, and their word counts only if all answer. A change is `"acknowledged": true` only if every group has a running member
that confirmed it: before, a group that was wholly behind a partition was passed over. `_analyze` and the list of pinned words catch up too.

**Test.** `TwoRoutersIT.aMappingOrANameIsRefusedOnlyIfTheMapIsKnownToBeCurrent` and `CatchUpTest`. The first replaces a test that wanted a 503 for a misfit
while only the coordinators were down. The servers can confirm that 400, so it asks for the 503 with a server down as well.

**Cost.** With the coordinators down and a server silent too, a 503 answers whatever needs a confirmed map: an unknown name, a mapping, and the
start of a scroll, an export or a write by query. Searches, gets and writes of known names need none.
