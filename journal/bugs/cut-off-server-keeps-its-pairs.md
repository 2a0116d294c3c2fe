# A server that reached no other server kept its groups of two, which refused writes

Status: fixed
Kind: crash or hang

**Found by** a tester of the fix for [one cut link](pair-link-cut-refuses-for-good.md).

**How it showed.** With `--group-size 2`, a server lost its links to all other servers, and kept those to the coordinators. Some of its groups refused writes while that lasted.

**Cause.** Both members of a pair asked to evict the other. If the cut-off one was first, it was the group's only copy. `CutLinks` then replaced the other member, but no server could copy from it.

**Fix.** In an in-sync set of two, a server asks its silent peer, [through a coordinator](leader-misses-a-few-servers.md), how many neighbours that one hears (`Rivals`).
If they are more than its own, it waits 8 s longer, so the peer's proposal is first. It asks in the half second that it already waited, so a dead peer is evicted as soon as before.

Having the coordinators judge was considered. They cannot tell an eviction from a member that leaves because its copy is wrong, and each eviction would wait for their questions.

**Test.** `OneWayCutsTest.aServerThatReachesNoOtherIsNoGroupsOnlyCopyForLong` failed before.

**Cost.** One question every quarter of a second to a silent peer in a set of two.

**Resigning.** That choice is made once. It was still wrong if the server that stayed was cut off afterwards, or if the coordinators were away when the cut began.
So a group's only replica that has reached no member for 10 s asks the other holders, through a coordinator, whether their logs have its last commit. It hands the group to one that has, and that hears more servers (`Resignation`).

- A set of one needs no lease, so it stops answering before it proposes. If nobody has taken over 2 s later, it asks for a new epoch of its own, which also voids the proposal.
- After a power cut it may have forgotten what was committed. It then requires every entry that it has from the holders' epoch.

Letting the group go down and recover from the other holder was rejected. If that one's disk were old, a group that could be read would lose writes or stay down.

The tests are `OneWayCutsTest.norIsOneThatLosesItsOtherLinksJustAfterItHasEvictedItsPeer` and the two after it.
