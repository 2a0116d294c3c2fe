# A snapshot taken just after a return to old disks gets writes that were given up

Status: fixed
Kind: wrong answer

**Found by** a tester of backups. A load was undone by putting the whole cluster back from older disks, and a snapshot was taken at once. A later moment of it had 300 listings, where the index had 200 throughout.

**Cause.** `Log.since` gives a snapshot the rounds of the minute before it, and one more, to allow for clocks. The abandoned run's stretches among them seem to go on from the new snapshot's marks.

**Fix.** The snapshot notices the return and begins [a new branch of the log](../log-timelines.md), whose rounds alone it follows. Leaving out the earlier rounds instead would make gaps where routers' clocks differ.

**Test.** `LogAfterOldDisksTest.aLaterSnapshotHasNoWriteThatWasGivenUp`.

**Cost.** That [of branches](../log-timelines.md#cost).
