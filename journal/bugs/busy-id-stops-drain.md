# One busy listing keeps a drain from ending

Status: open
Kind: other

**Found by** a tester of large clusters.

**How it showed.** One listing of a draining server was rewritten about 750 times a second. The drain stood at its last group for over 44 s, and ended 1 s after the edits stopped.

**Cause.** An edit keeps its owner, even one that is leaving. A move names the version whose words claimed room, and is dropped if an edit was logged since.
By the code, `StoredListings` can also stop at such a listing while the known words are of a newer version, which delays those behind it. That was not shown.

**Fix.** None was tried. The leader could hold that id's writes from the plan of its move until it is logged.

**Test.** `MovesTest.aListingLeavesAFormerMemberThoughItIsEditedBeforeEveryMove` is expected to fail.
