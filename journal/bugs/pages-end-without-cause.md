# Paging by score gets a 404 although its weights are still kept

Status: open
Kind: other

**Found by** a tester of the fix for [pages-lose-their-weights](pages-lose-their-weights.md), which caused it. No page is wrong, so that fix stays.

| Trigger | Cause | Fix left to try |
|---|---|---|
| A field with a `search_analyzer` is added | `Pins.reading` hashes every field's | Have the definition count the changes that affect existing fields |
| Two indexes, a write, and the next page through another router | Only the router that made a combined mark can take it apart | Have the keepers remember combinations |
| A cursor rounded to 15 digits | The mark is in the last digits | None: the weights cannot be told. The error names the cause |

**Test.** `PagingIT.aNewFieldWithASearchAnalyzerEndsNoPaging`.
