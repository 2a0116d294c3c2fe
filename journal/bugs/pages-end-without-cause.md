# Paging by score got a 404 although its weights were still kept

Status: fixed
Kind: other

**Found by** a tester of the fix for [pages-lose-their-weights](pages-lose-their-weights.md), which caused it. No page was wrong.

| Trigger | Cause | Fix |
|---|---|---|
| A field with a `search_analyzer` was added | `Pins.reading` hashed every field's | The definition counts the changes to existing fields, and the mark has that count |
| Two indexes, a write, and the next page through another router | Only the router that made a combined mark could take it apart | The keepers of the statistics remember it (`KeptNotes`) |

A cursor that a client has rounded to 15 digits still gets the 404, and rightly: the mark is in the last digits, and other weights could repeat or skip listings. The error names the cause.

**Tests.** In `PagingIT`, `aNewFieldWithASearchAnalyzerEndsNoPaging` and `aPageOverSeveralIndexesKeepsItsWeightsThroughAnotherRouter`.

**Cost.** A router's first search by score of several indexes on new weights waits for one keeper. A definition has a new key, `search_analyzer_changes`.
