# An old snapshot stood in for a later index of its name

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's tools. An index was deleted, loaded afresh and deleted again. A restore to a moment of the second one succeeded, with the first one's listings. With two indexes in the snapshot, `latest` did so even while the second was live.

**Cause.** [The refusal](restored-index-is-not-logged.md) looked only at live indexes, and was skipped for `latest`.

**Fix.** The [timeline](../timeline.md) says which index was open under each name. That is shipped to `global/` for the snapshots' names, even while no index has a log. A restore adds what the servers have not shipped, and checks every moment that it names.

Moments after the second deletion give the snapshot's index as it was when deleted, and so does a `latest` that says `deletion`. Writers often create an index again after a wrong delete, and that must not stop the repair.

**Test.** `ReplacedIndexTest`.

**Cost.** A restore to a moment after an index's deletion reads `global/` and asks every server. While a successor is live, `latest` takes the old index only apart from the live ones. A successor that was deleted before feature level 16 is not known.
