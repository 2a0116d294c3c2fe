# A facet can count an older version after a get has shown the newer

Status: fixed
Kind: wrong answer

**Found by** reading the code, while fixing [facets-show-older-versions](facets-show-older-versions.md).

**How it showed.** With no fault, a client that read another's edit before it was acknowledged could then get a total or facet with the older version.

**Cause.** A get showed an edit once it was committed, and the indexes showed it a little later.

**Fix.** A member holds a read of an edited or deleted id until no member's searches count the older version (`Overwrites`, `Clearance`). The leader knows that from the releases, and tells the
followers. If an index is 100 ms behind the reading member's, it is made to refuse the group until it has caught up. The member reads first and waits afterwards, so later edits
do not prolong the wait. The id follows in a reply of its own, so it holds up no other and makes no server late. Hits are read the same way.

**Fix for faults.** A read does not wait for a silent member, so one that was cut off or had just woken could still count the older version. But that member has the edit in its own log.
So a read passes over it only once one other member has promised the edit, and 50 ms have gone by. A member whose index has trailed a logged edit for that long polls the others before it takes a
search (`Trailing`). It then owes what they promised, or refuses the group if it hears too few, and the search is covered or names it.

**Fix for covers.** Two gaps were left: two members could count an unacknowledged edit differently, and a member that had evicted both others asked nobody.
We had argued that closing the first would make either nearly every search wait, or every failover. It does neither, if only covers wait. [Covers and versions](../covers-and-versions.md) has the rules.

**Failed attempts.** Waiting for a silent member's lease was built. A read then took 2.6 s whenever a member froze with an edit under way, where `FailoverTest` allows 100 ms.
Having a sole member refuse too was built: with two of three servers dead and an edit under way, the third never answered for the group again.
Holding each search until the index has every logged edit was not built: every search would wait behind a bulk of edits, and all through a failover.

**Tests.** `CountedEditsTest`, `CoversTest` and `FanOutTest.sharesThatAreNotConfirmedAreCovered`.

**Cost.** A get or a cover of a listing with an edit under way waits for an index: milliseconds when calm, and up to 2 s behind a bulk load. If no member's index shows the edit within the read's time, the get
is a 503 and the search names a server. Each batch of edits takes one more message to each follower, and its reply.
While an index trails an edit by 50 ms, one search in each 50 ms waits for a round trip to a peer. If both peers are silent, it waits for up to 1 s, and the group is refused until they are evicted.
