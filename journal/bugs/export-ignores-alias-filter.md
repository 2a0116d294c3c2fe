# `export` of a filtered alias wrote the whole index

Status: fixed
Kind: security

**Found by** a tester who followed users' reports.

**How it showed.** An export of one customer's alias exited 0, and had the other customers' listings too.

**Cause.** The router refuses such an export. But the command first turned the alias into its index's name, so that a switch of the alias could not disturb it.

**Fix.** The command refuses a filtered alias, by the same reply that gives it the index's name. It also refuses a pattern or list, if the index has any filtered alias. `load` is the only other command that resolves a name so, and writes ignore filters by design.

**Test.** `ExportOfAliasIT.aFilteredAliasIsRefused`.

**Cost.** An index with a filtered alias cannot be exported by a pattern.
