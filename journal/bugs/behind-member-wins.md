# A member that was far behind became the group's copy, though a damaged holder could read the later writes

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** A member was away while listings were edited and deleted. One holder's disk died, and the other had a bad byte in the block with the group's state.
After both were declared lost, the group was as the member had left it: 366 listings older, 115 revived and 112 lost, and green.

**Cause.** A [rescue](three-bad-bytes.md) that cannot read the newest state reports an older one. `Recovery` took that point for all that the copy had, so the sound member did not seem behind, and won.

**Fix.** While no holder vouches for the group and some copy is doubted, a sound member counts as doubted too, and pools with the others.
That does not reach a member that returns only after the holders are lost, when a sound copy must be able to win. So the rescue also reports at least the epoch of the newest listing that the store had applied, which is later than that of a member that was evicted before.
The points of log entries were rejected as proof: one that never committed would keep a sound holder from going on.

That left a member that was still catching up in the last epoch, and was started only after the holders were lost. So a sound copy that would win then pools first, if a flawed one is doubted or has a longer log.
It need not if a holder has come back sound under its name, or if it was itself made from the pool.

**Test.** `MendingTest.aSoundMemberThatWasAwayDoesNotReplaceWhatADoubtedHolderCanRead` and `RescueTest.aCopyWhoseNewestStateIsLostReportsTheEpochOfItsNewestListing`. The tester's script finds all 16,000 listings right.
With a member that is behind in the last epoch and starts late, 593 were wrong. Now 15 deletes are lost with the bad block, as when the member starts in time.

**Cost.** A rescue decodes each listing once more. A sound member that pools can take a write that was never answered.
