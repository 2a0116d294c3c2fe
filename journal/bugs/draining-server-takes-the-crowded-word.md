# A draining server takes the writes that the others have no room for

Status: open
Kind: balance

**Found by** a tester.

**How it shows.** One of six servers was being drained when an employer uploaded 3,000 listings. It got 1,302 of them, or 2.6x the mean of six. Health was green, and the balance report's worst word was at 1.11x. Without the drain the word was at 1.09x.

**Suspected cause.** `Watch.of` watches only servers that are `UP`, so `Placing.claimsOn` makes no claim on a draining one. `Moves.candidates` still offers it, and `Placing.place` takes it when the other members are at their caps. `Answers.count` leaves it out of the report.

**To try.** Offer it no new listing while its group has another member. Count it for the maximum, though not for the mean.

**Test.** `BalanceInOperationsTest.aDrainingServerTakesNoMoreOfAnUploadThanTheOthers` is expected to fail.
