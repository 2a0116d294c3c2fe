# A restored moment names a default pipeline that the backup lacks

Status: fixed
Kind: lost data

**Found by** a tester of the fixes to backups.

**How it showed.** A search pipeline was stored after the snapshot, and made an index's default. A new cluster restored `latest` with the global state, and its hybrid searches got a 400 for the missing pipeline.

**Cause.** The log has an index's settings, but no pipelines or templates. Those come from [the snapshot](k5-snapshot-lacks-pipelines-and-templates.md).

**Fix.** The [timeline](../timeline.md) has templates, pipelines and pinned words too. Their changes are shipped to `global/`, and laid over the snapshot's. An index that was deleted before the moment brings its default pipeline.

**Test.** `GlobalStateTest.aMomentHasThePipelineThatItsIndexNames` and the two after it.

**Cost.** One more file for an interval with such a change, and one at each takeover. It takes feature level 16.
