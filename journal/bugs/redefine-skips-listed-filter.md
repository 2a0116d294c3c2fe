# `_redefine` built nothing for a filter that was listed in one string

Status: fixed
Kind: wrong answer

**Found by** a tester of upgrades.

**How it showed.** With `"filter": "lowercase, same"`, a change to `same` was `applied`, and its words then found nothing.

**Cause.** `Editions` took the string for one name, while `Analyzers` splits it.

**Fix.** `Editions` asks `Analyzers` for the names. Indexes that it left wrong are built afresh by the upgrade, as all are.

**Test.** `EditionsTest.aChangedFilterIsBuiltHoweverItsAnalyzerListsIt`.

**Cost.** None.
