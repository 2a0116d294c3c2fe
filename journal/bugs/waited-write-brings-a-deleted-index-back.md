# A write that waited for the coordinators outlived the deletion of its index

Status: fixed
Kind: lost data

**Found by** a tester of the fixes.

**How it showed.** The coordinators paused for 1.3 s, and a bulk with new fields was given up behind a proxy. Its index was then deleted. The bulk made the index anew, and wrote its listings there.

**Cause.** Only a write that was [held up](../held-up-writes.md) gave way to the deletion of its index.

**Fix.** One that has [waited 1 s for the coordinators](write-waiting-for-a-field-follows-a-delete.md) does too.

Now [every write does](../names-and-changes.md), and asks before it makes the index.

**Test.** `ReachOfHoldupsTest.aRequestThatHasWaitedForTheCoordinatorsGivesWayToTheDeletionOfItsIndex`.

**Cost.** Such a write gets a 429 even if its client still waits.
