# Dotted keys made several values of one range or completion

Status: fixed
Kind: wrong answer

**Found by** a tester who wrote listings as a feed that flattens its objects does.

**How it showed.** `{"pay.gte": 40000, "pay.lte": 50000}` was two open ranges. It matched any pay, and a delete by query of low pay took it. `{"typed.input": "nurse", "typed.weight": 50}` had a weight of 1.

**Cause.** `ListingReader` put each dotted key in an object of its own. The same split a nested object, and refused a point.

**Fix.** `SourceWalker` gathers the keys that start alike. An update replaces a mapped value under whatever spelling it has, since a second spelling would be a second range. See [One reading of a source's keys](../source-keys.md).

**Test.** `DottedKeysTest`.

**Cost.** The search index has a new format, so each server rebuilds it at the upgrade. Until all nodes are upgraded, a server analyses a write itself if its router runs the other release.
A stored pair of bounds that makes no range, such as 50 to 10, is left out of the index, and an edit must mend it.
