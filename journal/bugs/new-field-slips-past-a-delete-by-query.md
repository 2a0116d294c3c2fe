# A held-up write with a new field slipped past a delete by that field

Status: fixed
Kind: lost data

**Found by** a tester of the fixes.

**How it showed.** A router froze behind a proxy, and a bulk that brought a field was given up. A delete by a term of that field got a 200. A third of the listings then appeared, in 4 rounds of 10.

**Cause.** A leader that did not have the new mapping yet took [the delete's plan](unrelated-query-refuses-new-listings.md) for exact. That plan was made without the field, and matched nothing.

**Fix.** A query that is older than any write's mapping may match anything.

**Test.** `DeleteQueriesTest.soDoesOneThatIsOlderThanAWritesMappingThoughTheLeaderLacksThat`.

**Cost.** None. A leader with the new mapping already judged so.
