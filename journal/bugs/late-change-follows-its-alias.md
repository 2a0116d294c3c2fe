# A held change of settings reached the index that its alias had moved to

Status: fixed
Kind: wrong answer

**Found by** reading the order of changes.

**How it showed.** `PUT /live/_settings` lay in a frozen router while `live` moved to a new index. The router resumed, and changed the new index. So did `_mapping` and `_redefine`.

**Cause.** A change's wishes name the index that its alias means when it is planned. None said that the alias had meant it when the request came.

**Fix.** If the router has seen any index change since then, it first asks the coordinators whether a later request gave that alias to that index, as a write by query does. If so, the change gets a 429.

**Test.** `LateChangesTest.aChangeThroughAnAliasReachesNoIndexThatItHasMovedToSince`.
