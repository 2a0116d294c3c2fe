# Under `jobs`, typing "men" finds managers and no mentor

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** In `match_phrase_prefix`, `match_bool_prefix` and `bool_prefix`, `men` finds only words that begin with "man", and `equipmen` finds nothing. It came with [the fix for plurals](plurals-miss-under-jobs.md).
Any stemmer spoils some prefixes: KStem alone missed 259 of those in real titles, and this form misses 294.

**Suspected cause.** `Plurals.beforeKStem` turns the ending "men" into "man", and the stem is used as the prefix.

**To try.** Take the folded, unstemmed word as the prefix, with its stem as a whole term beside it. That changes no index.

**Test.** `TypedSearchesTest.anUnfinishedWordIsNotTakenForAPlural` is expected to fail.
