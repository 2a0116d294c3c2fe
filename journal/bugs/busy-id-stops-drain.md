# One busy listing keeps a drain from ending

Status: fixed
Kind: other

**Found by** a tester of large clusters.

**How it showed.** One listing of a draining server was rewritten about 750 times a second. The drain stood at its last group for over 44 s, and ended 1 s after the edits stopped.

**Cause.** An edit keeps its owner, even one that is leaving, and three steps each needed the listing to stand still.

- A move names the version whose words claimed room, and is dropped if an edit was logged since.
- The sweep of stored listings stopped until it knew the words of the very version that was stored, which also held up those behind it.
- A tombstone was moved only if no later delete was logged.

**Fix.** The leader holds the writes to a leaving server's listings from the plan of their move until it is logged or refused room, and for a second at most at each step. It claims room for the version that is the latest by then.
A move that claims nothing takes any version. The sweep goes on with whichever version's words it has, since the move names that version. Any tombstone of the id is moved.

The planner now trusts a known version that is later than the stored one. So it forgets what it knew of a group whose epoch has jumped, in case another leader dropped that version. No test shows that case.

Letting the edit carry the move was rejected: no member's index, counts or claims expect both in one change, and a mistake there is a wrong answer.

**Test.** Four cases of `MoveDriverTest`, and `MovesTest.aTombstoneLeavesAFormerMemberThoughItsIdIsDeletedWithoutAPause`.
They replace a test that handed the log a move of a version that was already replaced, and expected it to be made. That would move words for which no room was claimed.

`LeavingServersIT.aDrainEndsThoughOneOfItsListingsIsEditedWithoutAPause` runs it on real processes, but under two choices it passed without the fix too: on an overloaded machine the edits leave gaps.
There, with over 3,000 edits a second, a drain took 28 s with the fix and 40 s without, in one run each.

**Elsewhere.** A move for balance is still dropped by an edit. The planner then takes other listings, and a word that stays above its limit is named.

**Cost.** A write to a listing that is just leaving its server waits for one round trip and up to a tick, or for up to 250 ms more if the target has no room. If later requests for the id pass it meanwhile, it can get the 429 of a held-up write. In that run 40 of 137,840 edits got a 429, and none without the fix.
Every edit and delete reads one more field.
