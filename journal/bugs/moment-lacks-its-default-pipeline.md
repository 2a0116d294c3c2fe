# A restored moment names a default pipeline that the backup lacks

Status: open
Kind: lost data

**Found by** a tester of the fixes to backups.

**How it showed.** A search pipeline was stored after the snapshot, and made an index's default. A new cluster restored `latest` with the global state, and its hybrid searches got a 400 for the missing pipeline.

**Cause.** The log has an index's settings, but no pipelines or templates. Those come from [the snapshot](k5-snapshot-lacks-pipelines-and-templates.md).

**Fix.** None was tried yet. Take a snapshot after changing one, or store it again after the restore.

**Test.** `GlobalStateTest.aMomentHasThePipelineThatItsIndexNames`, which is expected to fail.
