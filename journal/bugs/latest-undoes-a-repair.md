# `latest` names a moment, and gives an index that had been replaced by then

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to backups.

**How it showed.** A mistaken delete of 100 listings was undone by a restore in place, and the index took no write afterwards. `until: latest` then gave none of them, while a restore to the moment in its reply gave all.

**Cause.** `Sequels.latest` passes over a restored index that took no write, but the moment comes from the snapshot's other indexes, whose logs went on.

**Fix.** `Heirs` has one rule for `latest` and for a time: the last index that had opened under the name. One that took no write is passed over only after its deletion.

**Test.** `RestoreInPlaceTest`: `latestHasWhatTheMomentThatItNamesHas` and `latestWaitsForTheFirstRoundOfARepair`.

**Cost.** Just after a restore in place, `latest` waits for the next round.
