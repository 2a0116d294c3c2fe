# An update by dotted keys left a listing at its old place too

Status: fixed
Kind: wrong answer

**Found by** a tester, who read [the new reading of keys](../source-keys.md).

**How it showed.** A point was stored as `"52.5,13.4"`, and updated with `place.lat` and `place.lon`. Searches around both places then found it. A completion that was a string did the same.

**Cause.** `SourceMerge` cleared what lay at and below a changed path, but not a value above it that is no object.

**Fix.** It clears that too, if it is a field's value. An array of objects stays, since the dotted key cannot say which element it means. The first fix erased one that was a field's value, the value of a field that has no parts, and a completion's input at a new weight. A second tester found those.

**Test.** `DottedKeysTest.anUpdateReplacesAMappedValueWhereItStands`.
