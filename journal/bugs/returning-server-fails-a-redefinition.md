# A returning server failed a redefinition for a listing that had been mended

Status: fixed
Kind: other promise

**Found by** a tester of the search index.

**How it showed.** A server returned during a build, which then failed for a value that no listing still had.

**Cause.** Its build stopped at the stale listing. It then rejoined, while the mending edit was still in that build's backlog, and being in sync was taken as proof that the listing was current.

**Fix.** A listing is reported only while the store still has that source.

**Test.** `EditionsOnAServerTest.aListingThatTheStoreHasMendedFailsNoBuildThatHasYetToHearSo`.

**Cost.** One read of the store for each report of a build that stands still.
