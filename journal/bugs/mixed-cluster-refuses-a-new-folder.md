# An old router could not register a folder during an upgrade

Status: fixed
Kind: other

**Found by** a tester of the fixes to backups.

**How it showed.** With one server upgraded, registering a new folder through a router of `2e4dda70` got a 500 that asked whether it was mounted.

**Cause.** Only a new router makes `snapshots/` at registration. A new server wanted it there before it would read the file that verifies the folder.

**Fix.** A read looks for `snapshots/` only when its file is absent.

**Test.** `BlobsTest.anEarlierReleaseCanVerifyAFolderThatItHasNotFounded`.

**Cost.** None.
