# What went with feature level 16

Nodes now speak levels 17 and 18. Each check of a level was sorted by what it guards.

| It guards | Verdict |
|---|---|
| A message or a plan that a node of level 16 could not read | Deleted, since no such node can connect. So went unpinned scrolls, unsealed deletions, the refusals of new mappings and queries, and naming releases by series. |
| What a command does to the map, and how two maps are merged | Kept, with `Level16Dates` and `Level16Merge`. 0.3.0 did not cut the coordinators' log at the rise to 17, so its folders can still have such commands to replay. |
| What is written to a store or a repository | Kept. After a full stop, the map's level stays low until a coordinator leads. |

A node's level now also rises with its map's. Three senders had each done that for themselves.

The fault simulator had stayed at the oldest level unless a run asked for more. That is now the other way round, and a run at the oldest level also drops from each message what that level lacks. No seed or limit was changed.
Tests of the deleted behaviour went with it: `UnpinnedScrollsTest`, `NoveltiesTest`, `ReleaseTest`, and one each in `ReadmissionTest`, `RareCountsTravelTest`, `TrioSwapsTest`, `SearchScriptTest` and `BalanceLimitsTest`.
