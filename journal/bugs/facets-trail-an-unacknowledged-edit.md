# A facet can count an older version after a get has shown the newer

Status: partly fixed
Kind: wrong answer

**Found by** reading the code, while fixing [facets-show-older-versions](facets-show-older-versions.md).

**How it showed.** With no fault, a client that read another's edit before it was acknowledged could then get a total or facet with the older version.

**Cause.** A get showed an edit once it was committed, and the indexes showed it a little later.

**Fix.** A member holds a read of an edited or deleted id until no member's searches count the older version (`Overwrites`, `Clearance`). The leader knows that from the releases, and tells the
followers. If an index is 100 ms behind the reading member's, it is made to refuse the group until it has caught up. The member reads first and waits afterwards, so later edits
do not prolong the wait. The id follows in a reply of its own, so it holds up no other and makes no server late. Hits are read the same way.

**What is left.** A member that does not answer within 50 ms is told of the edit, but not waited for. So one that is cut off from the others, and not from the routers, can count the older
version until its lease ends, and a frozen one for a moment after it wakes. And a facet is no read: while an edit is unacknowledged and unread, two members can count it differently.

**Failed attempts.** Waiting for a silent member's lease closes the first gap, and was built. A read then took 2.6 s whenever a member froze with an edit under way, where `FailoverTest` allows 100 ms.
Holding each search until the index has every logged edit would close both. It was not built: every search would wait behind a bulk of edits, and all through a failover.

**Tests.** `WritesTest.onceAReadHasShownAnEditNoMemberCountsTheOlderVersion` and the four after it, of which `onceAReadHasShownADeleteAMemberThatIsCutOffCountsTheListingNoMore` is a known bug.

**Cost.** A get or a hit of a listing with an edit under way waits for an index: milliseconds when calm, and up to 2 s behind a bulk load. If no member's index shows the edit within the read's time, the get
is a 503 and the search names a server. Each batch of edits takes one more message to each follower, and its reply.
