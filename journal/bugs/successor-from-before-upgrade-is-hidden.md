# An old snapshot stood in for an index that was rebuilt before an upgrade

Status: fixed
Kind: wrong answer

**Found by** a tester of backups. An index was rebuilt at feature level 15, and deleted at 16. A restore of the older index's snapshot, to a moment between the rebuilding and the upgrade, gave the older listings.

**Cause.** The [timeline](../timeline.md) begins when the level rises, so [the refusal](old-snapshot-hides-a-deleted-successor.md) found no holder of the name before that.

**Fix.** The first known holder of a name counts from its creation.

**Test.** `TimelineTest`.

**Cost.** None. A successor that was deleted before level 16 is still not known.
