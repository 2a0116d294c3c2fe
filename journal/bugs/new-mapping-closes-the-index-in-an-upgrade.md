# A field that was added during the upgrade closed its index on 0.3.0's nodes

Status: fixed
Kind: crash or hang

**Found by** a tester of upgrades.

**How it showed.** At feature level 17, an upgraded router took `search_as_you_type` with `"doc_values": false`. Both routers of 0.3.0 then gave a 503 to every search and write of that index.

**Cause.** This release had learnt to take the option, and stored it in the definition, which 0.3.0 cannot then read. The guard for such options had gone with level 16.

**Fix.** Below level 18 the last check of every proposed definition refuses it with a 400, as 0.3.0 does. That covers multi-fields, dynamic templates, redefinitions and restores. The parsers of mappings and analyzers take nothing else that is new, but for the version of the analysis, which already goes by the level.

**Test.** `WritingInAnUpgradeTest.aMappingThatOnlyThisReleaseReadsWaitsForTheLevel`.
