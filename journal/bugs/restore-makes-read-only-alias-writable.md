# A restore made a read-only alias writable

Status: fixed
Kind: wrong answer

**Found by** a tester of backups. An archive had `is_write_index: false`, and lost it in a restore. Once the write index was deleted, a delete through the alias reached the archive.

**Cause.** To avoid two write indexes, a restore removed the option whenever another index was the write index, whatever its value.

**Fix.** Only `true` is removed.

**Test.** `RestoredAliasesTest.anIndexThatTookNoWritesThroughItsAliasStillTakesNone`.

**Cost.** None.
