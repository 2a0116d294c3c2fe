# One flipped bit spoiled every later snapshot

Status: fixed
Kind: lost data

**Found by** reading the manual's caveats, and shown by a tester of known bugs. Two later snapshots succeeded, and neither could be restored.

**Cause.** A snapshot shared earlier layers once their sizes were right, and read only their fingerprints.

**Fix.** Each server checks the contents file and every block's checksum in the layers that it builds on. After any damage it stores the range in full.

**Test.** `UploadTest.aSnapshotSharesNoDamagedFile`.

**Cost.** Each snapshot reads all that it shares from the repository, without decompressing it.
