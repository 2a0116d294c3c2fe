# An empty readonly folder fails the status of all snapshots

Status: fixed
Kind: other

**Found by** a tester of the backup fixes.

**How it showed.** An empty folder was registered as `readonly`, before its writer came. `GET /_snapshot/_status` then got a 500, which hides the status of every other repository. So did the list of that folder's snapshots. Both are 200s in release `2e4dda70`.

**Cause.** From reading the code: `FolderBlobs.requireMounted` takes an empty folder for a lost mount, even if the map never noted it as founded.

**Fix.** A readonly folder that was never seen as a repository lists no snapshots. The status of running snapshots reads only repositories that have one, so a lost mount elsewhere does not hide it either.

**Test.** `RepositoryOutageTest.anEmptyReadonlyFolderHidesNoOtherRepositorysStatus` and the one after it.

**Cost.** None.
