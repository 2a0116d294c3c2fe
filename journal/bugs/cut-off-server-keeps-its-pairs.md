# A server that reached no other server kept its groups of two, which refused writes

Status: partly fixed
Kind: crash or hang

**Found by** a tester of the fix for [one cut link](pair-link-cut-refuses-for-good.md).

**How it showed.** With `--group-size 2`, a server lost its links to all other servers, and kept those to the coordinators. Some of its groups refused writes while that lasted.

**Cause.** Both members of a pair asked to evict the other. If the cut-off one was first, it was the group's only copy. `CutLinks` then replaced the other member, but no server could copy from it.

**Fix.** In an in-sync set of two, a server asks its silent peer, [through a coordinator](leader-misses-a-few-servers.md), how many neighbours that one hears (`Rivals`).
If they are more than its own, it waits 8 s longer, so the peer's proposal is first. It asks in the half second that it already waited, so a dead peer is evicted as soon as before.

Having the coordinators judge was considered. They cannot tell an eviction from a member that leaves because its copy is wrong, and each eviction would wait for their questions.

**Test.** `OneWayCutsTest.aServerThatReachesNoOtherIsNoGroupsOnlyCopyForLong` failed before.

**Cost.** One question every quarter of a second to a silent peer in a set of two.

**Still open.** The choice is made once. If the server that stayed is itself cut off before a new member has its copy, which takes over 10 s, the group's writes wait for the links.
The evicted peer has every acknowledged write, but the map lets it take over only from a run that has provably stopped, and only after it has heard from that server.
Relaxing either rule risks lost data to cure a stall, and was not tried. `OneWayCutsTest.norIsOneThatLosesItsOtherLinksJustAfterItHasEvictedItsPeer` is expected to fail.

A tester of this fix found a second way there. If the coordinators are away for 3 s when the cut begins, the question gets no answer, both members propose, and the first proposal to reach the returning leader wins.
2 to 8 of 24 groups were left to the cut-off server. `OneWayCutsTest.norIsOneThatIsCutOffWhileTheCoordinatorsAreOutOfReach` is expected to fail.
No fix was tried. Having a server that hears nobody always wait would delay the last survivor of three servers beyond its lease, and fail its searches.
The better way is to withdraw a waiting proposal until the question has been put again, which changes every eviction in a set of two.
