# A key that ends in a dot let a scoped user write and read a hidden field

Status: fixed
Kind: security

**Found by** a tester who read the fence beside the mapping's reader.

**How it showed.** With `pay.bid` hidden, an employer wrote `{"pay.": {"bid": 999}}` and led the board's sort by bid. It was also shown a bid that the board had stored under such a key.

**Cause.** The fence and the source filter joined keys as they stood, into `pay..bid`. The mapping drops a key's last dots. A highlight missed the fields within such a key for the same reason.

**Fix.** Both take their paths from `SourceWalker`, as indexing does. See [One reading of a source's keys](../source-keys.md).

**Tests.** `HidingTest` and `HiddenFieldsTest.aKeyThatEndsInADotIsHiddenAsItsFieldIs`.

**Cost.** None.
