# One restored definition stopped every server for over 20 s

Status: fixed
Kind: crash or hang

**Found by** a tester of the fixes to search answers.

**How it showed.** A restore of 100 analyzers that share 1,200 synonym rules was accepted. Other indexes then got 500s and 503s for 23 s. Nothing was lost.

**Cause.** Reading a definition built its analyzers, and each server read a new one on its replication loop. A restore may have a thousand times the usual steps.

**Fix.** Reading a definition builds them only within 500,000 steps and 1 MiB. Larger ones get the stand-ins that analyzers without room already had, and are built on a thread of their own at their first use.
A server's indexer waits for that before any group is ready, so no write waits for it. A search leaves its network thread first, and a listing takes no turn meanwhile.

**Not chosen.** Building before the map is handed on would have held back every later map, evictions included.

**Tests.** `HugeDefinitionIT`, which does not always fail without the fix, and `AnalysisLimitsTest.aDefinitionThatIsSlowToBuildIsBuiltByItsFirstUserAndReadsTheSame`, which does.

**Cost.** The index itself is searchable only once it is built. Large analyzers are built one at a time, and read text without the cache of known words.
