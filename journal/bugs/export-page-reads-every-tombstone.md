# A page of an export read every tombstone

Status: fixed
Kind: crash or hang

**Found by** a tester of growth.

**How it showed.** With 500,000 tombstones, `_export?size=1` got no reply, and its scans went on after the client left.

**Cause.** The pager went on until the page was full.

**Fix.** A page ends with its cursor after 256 waits for scans, even if it is empty. The manual already allowed empty pages.

**Test.** `ExportPagerTest.aPageAmongTombstonesEndsAfterSomeScans`.

**Cost.** More pages among many tombstones.
