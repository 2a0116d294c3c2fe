# One accepted listing made every export of its index fail

Status: fixed
Kind: other

**Found by** a tester of the operator's tools.

**How it showed.** A listing had 1,024 keys with one hash. `export` failed with Jackson's message about a collision chain, and named no id.

**Cause.** The tools' parser gave up on such keys, which the router's, with another hash, had accepted.

**Fix.** The tools' parser stops keeping a table of keys instead.

**Test.** `RestoreIT.aListingWhoseKeysShareAHashIsRestored`.

**Cost.** None.
