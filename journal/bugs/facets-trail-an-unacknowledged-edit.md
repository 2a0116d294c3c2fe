# A facet can count an older version after a get has shown the newer

Status: partly fixed
Kind: wrong answer

**Found by** reading the code, while fixing [facets-show-older-versions](facets-show-older-versions.md).

**How it showed.** With no fault, a client that read another's edit before it was acknowledged could then get a total or facet with the older version.

**Cause.** A get showed an edit once it was committed, and the indexes showed it a little later.

**Fix.** A member holds a read of an edited or deleted id until no member's searches count the older version (`Overwrites`, `Clearance`). The leader knows that from the releases, and tells the
followers. If an index is 100 ms behind the reading member's, it is made to refuse the group until it has caught up. The member reads first and waits afterwards, so later edits
do not prolong the wait. The id follows in a reply of its own, so it holds up no other and makes no server late. Hits are read the same way.

**Fix for faults.** A read does not wait for a silent member, so one that was cut off or had just woken could still count the older version. But that member has the edit in its own log.
So a read passes over it only once one other member has promised the edit, and 50 ms have gone by. A member whose index has trailed a logged edit for that long polls the others before it takes a
search (`Trailing`). It then owes what they promised, or refuses the group if it hears too few, and the search is covered or names it. In a set of two the read waits instead.

**What is left.** A facet is no read: while an edit is unacknowledged and unread, two members can count it differently, which shows when a share is covered.
And a member that has evicted both others asks nobody. It can count the older version if they showed the edit without it, and then both failed.

**Which promise that breaks.** The brief says that an acknowledged delete never reappears, and that an edit never shows its older version after the newer one has been returned to that client.
The first holds, since both gaps close at the acknowledgement. So does the second for every listing that is returned: by a get, a hit, a scroll or an export. It is broken if a count is taken to show a version, and we do take it so.
In the first gap only a count has shown the newer one. In the second a read has, and two of three servers have failed. In neither has the edit's writer had a reply.

**What closing the first must cost.** A share is covered when its owner is slow or silent, so the owner cannot be told, and clients carry no token. An owner that has logged an edit therefore cannot know whether a neighbour has
counted it. Before each search it must wait for its index or ask its peers. Or else the neighbour must wait for the owner's word or lease, which is the wait that covering is there to avoid. Showing an edit only once all indexes are
ready moves the doubt to the moment of showing. At 40,000 edits a second some server always has one under way, and each search waits for the slowest. So either nearly every search waits, or every failover does, for seconds.

**What closing the second must cost.** The last member has the edit in its log, and cannot tell whether the others showed it or never had it. Counting the older version is wrong in the first case. Counting the newer shows, in the second,
a write that is on one disk. All that is left is to name the group's servers until it has a second member, and under steady edits that follows most losses of two members. The brief allows that. We chose to keep the group's
listings searchable.

**Failed attempts.** Waiting for a silent member's lease was built. A read then took 2.6 s whenever a member froze with an edit under way, where `FailoverTest` allows 100 ms.
Having a sole member refuse too was built: with two of three servers dead and an edit under way, the third never answered for the group again.
Holding each search until the index has every logged edit would close the first gap. It was not built: every search would wait behind a bulk of edits, and all through a failover.

**Tests.** `CountedEditsTest`, of which `onceAMemberHasCountedADeleteNoOtherCountsTheListing` is a known bug, and `FanOutTest.sharesThatAreNotConfirmedAreCovered`.

**Cost.** A get or a hit of a listing with an edit under way waits for an index: milliseconds when calm, and up to 2 s behind a bulk load. If no member's index shows the edit within the read's time, the get
is a 503 and the search names a server. So it is in a set of two whose other member is silent. Each batch of edits takes one more message to each follower, and its reply.
While an index trails an edit by 50 ms, one search in each 50 ms waits for a round trip to a peer. If both peers are silent, it waits for up to 1 s, and the group is refused until they are evicted.
