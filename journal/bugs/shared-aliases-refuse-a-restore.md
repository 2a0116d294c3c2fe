# Indexes that shared many aliases could not be restored

Status: fixed
Kind: other promise

**Found by** a tester of the operator's tools. Monthly indexes shared a filtered alias for each board. With 60 of each, the restore got a 400 for the size of its definitions. With 36 indexes and 400 aliases, it stalled before it created any.

**Cause.** Each index's note in the map listed, for each alias, every other index that shared it. Making each list parsed every definition again.

**Fix.** A note has only the renaming and the index's time of deletion. `Sharers` works the rest out from the manifest, once, when the indexes open.

**Test.** `RestoredAliasesTest`.

**Cost.** The short note takes feature level 16. Until an upgrade ends, the lists are still written, so a restore that large needs a few indexes at a time.
