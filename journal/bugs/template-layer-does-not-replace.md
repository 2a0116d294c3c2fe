# A later layer did not always replace a template's field or setting

Status: fixed
Kind: other promise

**Found by** a tester who followed users' reports.

**How it showed.** `pay.min` did not replace `min` inside `pay`, and a null did not reset a setting.

**Cause.** Templates had an overlay of their own, of raw JSON, which dropped nulls first.

**Fix.** They use that of `_redefine`. That one lost whether an object's type had been stated: naming a nested object's `dynamic` made it plain, and `"type": "object"` beside fields did not. Both are mended.

**Test.** `StatedDefinitionsTest.aLaterLayerReplacesAFieldOrASettingInAnySpelling`, `EditionsTest.aNestedObjectChangesItsTypeOnlyIfOneIsStated`.

**Cost.** None.
