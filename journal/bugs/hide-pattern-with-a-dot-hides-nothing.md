# A `--hide` pattern with a key's final dot hid nothing

Status: fixed
Kind: security

**Found by** a tester, who read [the new reading of keys](../source-keys.md). It was never released.

**How it showed.** With `--hide 'Ref No.*,Tel..home'`, the user read and overwrote `"Ref No."` and `"Tel.": {"home": ...}`. In 0.3.0 it could not.

**Cause.** Hiding had come to go by paths alone, which lack the dots at a key's end. The patterns still had them.

**Fix.** `HiddenFields` reads each pattern as a path too. So `a.*` now also hides a field `a` that is no object, in searches as well. The first fix also let `a.*.b` hide `a.b`, which a second tester found.

**Test.** `ScopeFiltersTest.aHiddenPatternMaySpellAKeyWithItsFinalDot`.
