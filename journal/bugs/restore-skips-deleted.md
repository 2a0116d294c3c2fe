# A restore after a wrong delete brought nothing back, with exit 0

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** Twenty listings with external versions were "skipped because the index has that version or a later one", and the index had none.

**Cause.** Every 409 was taken for a listing that was there.

**Fix.** `load` reads the ids that got a 409. An export's listing that is absent is reported by line, with the advice to use a new index. A hit's is only counted, since dual writes cause those by design.

**Test.** `RestoreIT.aListingThatADeleteKeepsOutIsReported`.

**Cost.** One read for each conflict.
