# Nodes that are declared lost behind a complete partition lose changes

Status: fixed
Kind: lost data

**Found by** a developer, while fixing [two leaders](k7-two-maps-go-on.md).

**How it showed.** Both sides changed the registry, and one change was gone after the maps were merged. A server that was declared lost there deleted what only it held. A leader gave up its map even if the merge was refused, and health was green with two leaders.

**Cause.** No probe crosses a complete partition. A merge took the registry and the pins whole from one side, and reported success whatever it did.

**First fix.** Each entry and pin has the date of its last change, as have the last 256 removals, and the last 256 changes of aliases and settings. A merge that conflicts is rejected, and health is red once two have led for 3 s. The server [sets its writes aside](running-holder-declared-lost.md).

**What that left.** Where both sides changed the same entry, alias or setting, one wins. No merge can keep both, and a side cannot tell dead nodes from those behind a complete partition, so only refusing every `declare-lost` of a majority would prevent it.
One side's log of a group that both wrote to wins too, and only servers that were declared lost set the other's aside. A side that made over 256 such changes can undo the other's.

**Fix.** From feature level 17, [forks are never merged](../forked-maps.md). Each side keeps its data until an operator chooses, and the other then sets its own aside.

**Test.** `DeclaredLostTest`, `ForkedMapsTest`, `LeftoversTest`, `RivalLeadersTest` and `ForkedClusterIT`.

**Cost.** A fork needs an operator.
