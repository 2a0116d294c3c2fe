# One bad bit in an index file made a delete by query remove a good listing

Status: fixed
Kind: lost data

**Found by** a tester of the manual's caveats.

**How it showed.** With a bit flipped in one server's mapped file, a delete by query removed 121 listings where 120 matched.

**Cause.** A hit was deleted on the word of one server's search index.

**Fix.** Each hit's stored source is read and searched by itself with the same plan. One that does not match is spared, and the router logs a warning.

**Test.** `UnloggedOutcomesTest.aDeleteByQuerySparesAHitWhoseStoredSourceDoesNotMatch`. `LongOperationsIT` checks that true matches are still deleted.

**Cost.** A delete by query reads and analyses each listing on the router.

The tester's script loses nothing with the fix, but still fails on the wrong hit of its plain search. A mapped page can change between any check and its use,
so that is left to the checksums' patrol, and to memory with error correction.
