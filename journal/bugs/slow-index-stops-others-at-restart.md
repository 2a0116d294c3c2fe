# After a restart of every server, one slow index kept all the others from answering

Status: fixed
Kind: crash or hang

**Found by** a tester of limits and access.

**How it showed.** One index had 300 listings that each took most of a second to analyse, and another had one listing. After a clean restart, the second had servers missing from its searches for over two minutes.

**Cause.** Listings that were only in a delta are analysed again at a start. No member could lead a group, or join it, until every one of its indexes had caught up with that group.

**Fix.** While a group cannot take writes, a member needs only those of its indexes that are ready, and at least one. Each search already checks its own index's position against what the member owes,
so the others refuse until they have caught up. A group that takes writes still waits for all of a joiner's indexes, and so does a server whose index is failing.

**Tests.** `RejoinTest.afterEveryServerRestartsAnIndexThatIsNotReadyHoldsUpNoOther`, which failed without the fix, and `aGroupThatTakesWritesWaitsForEveryIndexOfAJoiner`.

**Cost.** None in speed. The slow index itself takes as long as before, and health is not green until then. Moves still wait for every index of a server. [So did refreshes](refresh-waits-for-another-index.md).
