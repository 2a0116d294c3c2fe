# Under `jobs`, typing "men" finds managers and no mentor

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** In `match_phrase_prefix`, `match_bool_prefix` and `bool_prefix`, `men` finds only words that begin with "man", and `equipmen` finds nothing. It came with [the fix for plurals](plurals-miss-under-jobs.md).
Any stemmer spoils some prefixes: KStem alone missed 259 of those in real titles, and this form misses 294.

**Cause.** `Plurals.beforeKStem` turns the ending "men" into "man", and the stem is used as the prefix.

**Fix.** If the typed word does not begin with its stem, the query is the better of two: the folded word as a prefix, and the stem as a whole word. That mends KStem's own misses too, and changes no index.

**Test.** `TypedSearchesTest.anUnfinishedWordIsNotTakenForAPlural`. `inEveryKindOfPrefixQueryItMayAlsoBeOne` has the other queries.

**Cost.** A prefix query under `jobs` analyses its text twice more, and such a word doubles its clauses.
