# Two dozen indexes with large synonym lists ended every server, at every start

Status: fixed
Kind: crash or hang

**Found by** a tester of limits and access.

**How it showed.** Each index had its own 1,200 rules of 30 words, in four analyzers. The 24th was acknowledged, and all three servers ran out of heap, again at each start.

**Cause.** One definition's analyzers may take 32 MiB, every node kept those of all indexes, and only the definitions' characters had a limit in all.

**Fix.** A creation or a `_redefine` that takes the sum past 96 MiB gets a 400. Words in stop lists and the like count towards that sum with what they take in a set.

A stored cluster, a restore, or two redefinitions at once can be past the sum. So a node keeps analyzers for good only within a fifth of its heap. It holds the rest by soft references,
and builds them again, one at a time, when they are next used. Such a cluster starts and answers, and its indexes can be deleted.

**Tests.** `SchemaHeapTest.storedDefinitionsWhoseAnalyzersOutweighTheHeapOpenAndAnalyse`, which ran out of heap without the fix, and `AnalysisLimitTest` for the refusal.

The folder of 24 such indexes that had ended the servers was green 44 s after its start, answered, and had them all deleted. The tester's script gets the 400 at its fifth index,
and with rules of two words at its 28th.

**Cost.** The limit is the same whatever the heaps are. Past a fifth of its heap, a node can spend a second or more building analyzers in the midst of a write or a search. No format changed.
