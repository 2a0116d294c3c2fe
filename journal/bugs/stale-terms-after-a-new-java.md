# A new Java or Lucene left stale terms in the search index

Status: fixed
Kind: wrong answer

**Found by** reading Lucene's notes on changing Java. It was not seen on a real upgrade.

**Cause.** Analysis follows Java's Unicode tables, and a base did not say which had made it. Servers also indexed a router's analysis, whatever Java that ran.

**Fix.** Bases and shipped analyses [name both](../analysis-versions.md#another-java-or-lucene), and a server takes neither from others.

**Test.** `DamagedIndexTest.termsThatAnotherJavaOrLuceneMadeAreMadeAgain` and `AnalysisVersionsTest.aNodeTakesOnlyAnalysesOfItsOwnJavaAndLucene`, with forged stamps.
