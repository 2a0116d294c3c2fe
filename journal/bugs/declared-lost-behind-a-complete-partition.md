# Nodes that are declared lost behind a complete partition lose changes

Status: partly fixed
Kind: lost data

**Found by** a developer, while fixing [two leaders](k7-two-maps-go-on.md).

**How it showed.** Both sides changed the registry, and one change was gone after the maps were merged. A server that was declared lost there deleted what only it held. A leader gave up its map even if the merge was refused, and health was green with two leaders.

**Cause.** No probe crosses a complete partition. A merge took the registry and the pins whole from one side, and reported success whatever it did.

**Fix.** Each entry and pin has the date of its last change, as have the last 256 removals. A merge that conflicts is rejected, and health is red once two have led for 3 s. The server [sets its writes aside](running-holder-declared-lost.md).

**What is left.** Where both sides changed one entry, or one index's aliases or settings, one wins. So does one side's log of a group that both wrote to, and only servers that were declared lost set the other's aside. A side that removed over 256 entries can undo the other's new ones.

**Test.** `DeclaredLostTest`, `ForkedMapsTest` and `RivalLeadersTest`. `ForkedMapsTest.bothSidesAliasesAreKept` is expected to fail.

**Cost.** Some 20 bytes of the map for each entry and pin, from level 16.
