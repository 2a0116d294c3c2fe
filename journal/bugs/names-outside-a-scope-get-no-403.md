# Some requests for a name outside a scope were not refused

Status: fixed
Kind: other promise

**Found by** a tester, as a lead.

**How it showed.** The manual promises a 403. `ignore_unavailable`, `_resolve/index` and a reindex with no matches gave an empty 200, and `_alias/NAME` a 404. Nothing was shown, but no refusal was audited.

**Cause.** The refusal was made only on the way to "no such index".

**Fix.** `Catalog.requireAllowed` checks the names first.

**Test.** `ScopedIndexesTest.otherIndexesAreRefusedWhetherOrNotTheyExist`.

**Cost.** None.
