# A moment during a restore in place is refused for the whole snapshot

Status: fixed
Kind: other

**Found by** a tester of the backup fixes.

**How it showed.** A snapshot of two indexes was restored to a moment at which one of them was being restored in place. It got a 400, "another index had its name". A moment after that restore works.

**Cause.** From reading the code: `Sequels.at` goes by the start of the sequel, which follows the filling, while `Moments.refuseIfReplaced` goes by the creation of the index.

**Fix.** A restored index has the name from its opening, as the log shows it. Until then a moment gives the deleted one, with its aliases.

**Test.** `RestoreInPlaceTest.aMomentDuringARestoreInPlaceCanBeRestored`.

**Cost.** None.
