# Nodes that are declared lost behind a complete partition lose changes

Status: open
Kind: lost data

**Found by** a developer, while fixing [two leaders](k7-two-maps-go-on.md).

**How it showed.** Both sides changed the registry, and one change was gone after the maps were merged. Servers that are declared lost there also lose what only they hold, and health does not say so.

**Cause.** No probe crosses a complete partition, and a merge takes the registry, the pins and each definition whole from one side.

**Fix.** None was tried yet. Dating each entry and its deletion would do for the registry.

**Test.** `DeclaredLostTest.bothSidesChangesToOnePartOfTheMapAreKept`, expected to fail. The servers have none.
