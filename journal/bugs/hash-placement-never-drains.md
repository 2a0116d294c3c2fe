# With `--placement hash` a drain never ends

Status: fixed
Kind: other

**Found by** the test of [a busy listing](busy-id-stops-drain.md), when it was run under both placements.

**How it showed.** After two minutes, the first four groups of a server with about 100 listings were still "moving listings away from a former member". Only one had a busy listing.

**Cause.** A move claims room on its target whenever the cluster is healthy. Under hash placement no server answers claims, so no move was granted. A lost server's listings would stop moving in the same way once its groups were whole.

**Fix.** Under hash placement a move claims nothing.

**Test.** `MoveDriverTest.underHashPlacementAListingLeavesInAnyVersionAndClaimsNothing`, and `LeavingServersIT.aDrainEndsThoughOneOfItsListingsIsEditedWithoutAPause` for `HASH`.

**Cost.** None.
