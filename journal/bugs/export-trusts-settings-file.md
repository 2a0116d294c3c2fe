# After `groups` was edited in `cluster.json`, exports lacked listings

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** With 24 changed to 12, an export had half the listings, and passed for whole.

**Cause.** The export cut the hashes by the file's number of groups, and the servers scanned by the map's.

**Fix.** It takes the map's. The file's number is read only for the first layout.

**Test.** `OperatorSlipsIT`.

**Cost.** None.
