# A leader took a joiner's word that an edit could be shown

Status: fixed
Kind: wrong answer

**Found by** the fault simulator, in seed 6 of the first 400 [chases](../chasing-writes.md) that aimed faults at writes. It has not been shown on real processes. Release 0.3.0 has the same code.

**How it showed.** A group was a pair, and a third server was pledged to join it. The follower stopped hearing the leader just after it had synced an edit. A search at the leader showed the edit.
The follower then became the only member, and its searches showed the older version.

**Cause.** A write is shown only once two members know that it is committed, and a joiner does not count, since the others may not ask it. The leader kept to that for its followers' reports, but not for the answers to its own polls.
It told the joiner of the commit, polled it, and took the answer for a second witness. The last of a pair asks nobody. With timed edits, a step could be witnessed in the same way.

**Fix.** `Witnesses` takes a joiner's answer for a witness only if it names a commit that the asker did not know, and so must have come from another member. The edits that a joiner owes are owed, but are not due on its word.

**Not chosen.** Ignoring a joiner's answers altogether. To a member whose map is a version behind, the joiner may be the only witness in reach of what the next set has shown.

**Test.** `JoinersWordTest`, and `ChaseSimulationTest.noGuardLetsAReadGoBack`.

**Cost.** None while any in-sync peer answers.
