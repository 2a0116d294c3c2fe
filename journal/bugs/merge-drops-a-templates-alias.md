# A merge of forked maps drops a template's alias

Status: fixed
Kind: wrong answer

**Found by** a tester of [the fix for merged aliases](merged-alias-names-both-indexes.md).

**How it showed.** Each side of a fork created its first index under a template's alias. After the merge only one had the alias.

**Cause.** An alias that names one new index on each side looks like one that both sides moved.

**Fix.** From feature level 17, [forks are never merged](../forked-maps.md).

**Test.** `ForkedMapsTest.soIsEachSidesFirstIndexOfAnAlias`.

**Cost.** A fork needs an operator.
