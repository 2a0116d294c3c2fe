# An old external version brought back a deleted listing, late or after a restore

Status: fixed
Kind: lost data

**Found by** the manual, which admitted it, and a tester who showed it.

**How it showed.** Over four minutes after a plain delete, 12 of 12 old external versions were accepted. After a restore, any was.

**Cause.** Tombstones of ids that had had no external version were forgotten, and exports had none.

**Fix.** Every tombstone is kept. Keeping them only in indexes that have had an external version would miss a plain delete that overtakes the index's first such write. An export has the deleted ids, and a restore gives every id its version
again, with `version_type=exported`, which marks no id as external and deletes no listing. `verify` no longer lets versions start again after a delete.

**Test.** `VersionsTest.aPlainDeleteBarsAnOldExternalVersionHoweverLate`, which replaces the test that tombstones are forgotten, and `RestoreIT.noOldExternalVersionIsAcceptedAfterARestore`.

**Cost.** Disk, and no heap. 600,000 deletes of ids of 36 characters left a record store of 107 MB: at most 180 bytes for each copy. If Quarrydesk's 400 million listings live 30 days, which is an assumption, three copies take 2.6 TB a year,
or 1.3 GB on each of 2,000 servers. If all its 40,000 writes a second were new ids that are later deleted, it would be 340 GB a server a year. Copies, scrubs and exports read them too. `_reindex` into a new index sheds them.
Tombstones that an earlier release has forgotten stay forgotten. Exports are format 2.
