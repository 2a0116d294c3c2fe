# A draining server takes the writes that the others have no room for

Status: fixed
Kind: balance

**Found by** a tester.

**How it shows.** One of six servers was being drained when an employer uploaded 3,000 listings. It got 1,302 of them, or 2.6x the mean of six. Health was green, and the balance report's worst word was at 1.11x. Without the drain the word was at 1.09x.

**Cause.** Leaders claimed room only on servers that were `UP`, and still offered a draining one new listings. So it took each that the other members refused. The report and the bank left it out altogether.

**Fix.** [One decision of which servers count](../who-counts.md). A draining server gets no new listing while its group has another member. It is held to the caps and is in every maximum, and hot words move off it first. The upload now leaves it none, and the others within 1.09x.

Two faults of the same kind went with it. Two drains that were sent together both passed a test that holds for one. And above 24 servers, a new leader claimed no room on its group's members until it watched their counts.

**Tests.** `BalanceInOperationsTest.aDrainingServerTakesNoMoreOfAnUploadThanTheOthers` and `norOfOneThatTheOthersLose`, `BalanceRolesTest`, `StuckWordsTest.aSecondDrainAtTheSameMomentWaitsIfTheWordsSpareOnlyOne`, `WatchTest.inALargeClusterAServerClaimsRoomInAGroupFromItsFirstWriteAsLeader`.

**Cost.** Deletes can wait for moves off the draining server.
