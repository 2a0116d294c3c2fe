# A merge of forked maps drops a template's alias

Status: open
Kind: wrong answer

**Found by** a tester of [the fix for merged aliases](merged-alias-names-both-indexes.md).

**How it showed.** Each side of a fork created its first index under a template's alias. After the merge only one had the alias.

**Cause.** An alias that names one new index on each side looks like one that both sides moved.

**Fix.** None. Keeping both would bring the earlier bug back for a move to a new index.

**Test.** `ForkedMapsTest.evenIfItIsTheFirst`, a `@KnownBug`.

**Cost.** The operator must add the alias again.
