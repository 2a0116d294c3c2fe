# An empty readonly folder fails the status of all snapshots

Status: open
Kind: other

**Found by** a tester of the backup fixes.

**How it showed.** An empty folder was registered as `readonly`, before its writer came. `GET /_snapshot/_status` then got a 500, which hides the status of every other repository. So did the list of that folder's snapshots. Both are 200s in release `2e4dda70`.

**Cause.** From reading the code: `FolderBlobs.requireMounted` takes an empty folder for a lost mount, even if the map never noted it as founded.

**Test.** `OpenBugsOfTheApiTest.anEmptyReadonlyFolderHidesNoOtherRepositorysStatus`, a `@KnownBug`.
