# A reindex copied listings that its query excluded

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients.

**How it showed.** A reindex of `status:open` copied 50 listings that had just become `private`, with their private notes.

**Cause.** It read each hit's source afresh, and copied it unchecked.

**Fix.** A source that is newer than its hit is copied only if it still matches. Deletes and updates by query hold only for the version that was found.

**Test.** `UnloggedOutcomesTest.aReindexCopiesAnEditedHitOnlyIfItStillMatches`.

**Cost.** Such a listing is analysed once more.
