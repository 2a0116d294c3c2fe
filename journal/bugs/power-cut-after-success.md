# A power cut after a command's success left empty certificates, or no export

Status: fixed
Kind: lost data

**Found by** a tester of the libraries' use.

**How it showed.** After `up --secure` and a cut, no node started. After `export` and a cut, only the draft was there.

**Cause.** Certificates, keys and users were never synced, and no folder was after a rename.

**Fix.** `DurableFiles` writes a draft, syncs it, renames it and syncs its folder, for all of these and for settings.

**Test.** `SettingsAdminTest.everyFileAndEveryNameIsOnTheDiskWhenTheSettingsAreWhole` and `FaultsTest.anExportsNameIsOnTheDiskWhenItEnds` watch the syncs with the flight recorder.

**Cost.** Two syncs a file.
