# `latest` gave a deleted index though another had its name

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's tools.

**How it showed.** An index was deleted, and the next write created it again. A restore to `latest` succeeded with the old listings, and said nothing of the new index, which had no backup. The manual promised a refusal.

**Cause.** If all the chosen indexes were deleted, `latest` named no moment, and so nothing looked for a successor.

**Fix.** It is refused while another index has the name. The error gives the time before which the old index can be had whole. Once the successor is deleted too, `latest` gives the old index again, since that is how a wrong deletion is undone under a running feed.

**Test.** `ReplacedIndexTest.latestDoesNotPassOverAnIndexThatHasTheName` and `theMomentThatTheRefusalAdvisesHasEveryWriteOfTheOldIndex`.

**Cost.** Getting the old index beside the new one takes a moment in place of `latest`.
