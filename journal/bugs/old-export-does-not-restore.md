# A large export from 0.1.0, or from a smaller cluster, could not be restored

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** `load` gave up with about 5,000 of 150,000 listings restored, as moves could not make room.

**Cause.** An export's order follows its ids' hashes, so its writes reached one group at a time, and no move could level their words.

**Fix.** `Mixer` sends an export in a random order, through a scratch file. Several passes over the export would need no disk, but one for every few thousand listings.

**Test.** `FaultsTest.aRestoreMixesItsListingsAndGivesItsAliasesLast`. The tester's export is restored whole in 66 s.

**Cost.** A restore needs scratch space of the unzipped export's size.
