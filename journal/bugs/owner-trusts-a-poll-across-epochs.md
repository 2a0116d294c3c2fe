# An owner whose poll outlasted its pair showed an older version

Status: fixed
Kind: wrong answer

**Found by** the fault simulator, in seed 634 of its chasing searches at feature level 17. It has not been shown on real processes. Release 0.3.0 has the same code.

**How it showed.** The two members of a pair were cut apart just after an edit had committed. The follower showed the edit as a cover. A search at the leader, which owned the listing and had not indexed the edit, showed the older version 2 s later.

**Cause.** An owner that lacks an [untimed edit](../../docs/replication.md#untimed-edits) polls its peers for what they have promised, and answers without the edit if the poll settles.
While this poll was out, the leader evicted the follower. A set of one needs nobody's word, so the poll settled when it timed out, with nothing heard.

**Fix.** If the epoch has changed by the end of the poll, `Trailing` has the owner wait for its index as a cover does. A search that comes in the new epoch already did.
Timed edits were not affected, since a member that has left a pair must show all that is committed.

**Test.** `CountedEditsTest.norAnOwnerWhosePollOutlastsItsPair`.

**Cost.** A search whose poll spans a change of epoch waits for the index.
