# `load` succeeded though its index had been deleted

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's tools.

**How it showed.** An index was deleted while an export was restored into it. The exit code was 0, and the alias went to an index with 16,654 of 20,000 listings and a guessed mapping.

**Cause.** The next bulk created another index of that name, and `load` never compared the two.

**Fix.** It notes the uuid before it writes. After the last refresh, and before it gives any alias, the name must still stand for that uuid.

**Test.** `ConcurrentWritesIT.aLoadFailsAndGivesNoAliasIfItsIndexIsDeletedMeanwhile` failed without it.

**Cost.** Up to two more requests. The end of a load needs a confirmed map, as its start did. A load through an alias fails if the alias is switched away meanwhile. The index that the bulks created is left to the operator, since others may have written to it.
