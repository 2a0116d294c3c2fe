# A search that met an index's deletion stalled, and failed if it then met a second

Status: fixed
Kind: wrong answer

**Found by** a tester of indexes and aliases.

**How it showed.** While an alias's index was replaced again and again, a search of the alias took 1.5 s, and now and then got a 404 or named healthy servers as missing.

**Cause.** Servers refuse the frames of a deleted index, and the router waited for them as for a share that is about to come back. It then searched once more, and returned that
answer whatever had happened to its index.

**Fix.** A frame is given up as soon as the router's map shows that its index is deleted. The router searches again for as long as an index is deleted under its search.

**Test.** `SeveralIndexesIT.searchesOfAnAliasStayWholeWhileItsIndexIsReplacedAgainAndAgain`.

**Cost.** None.
