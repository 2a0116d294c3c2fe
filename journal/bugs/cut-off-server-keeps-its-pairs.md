# A server that reaches no other server keeps its groups of two, which refuse writes

Status: open
Kind: crash or hang

**Found by** a tester of the fix for [one cut link](pair-link-cut-refuses-for-good.md).

**How it shows.** With `--group-size 2`, a server loses its links to all other servers, and keeps those to the coordinators. Some of its groups refuse writes while that lasts.

**Likely cause.** Both members of a pair ask to evict the other. If the cut-off one is first, it is the group's only copy. `CutLinks` then replaces the other member, but no server can copy from it.

**Not tried.** The coordinators would have to ask which of the two reaches other servers before they evict either.

**Test.** `OneWayCutsTest.aServerThatReachesNoOtherIsNoGroupsOnlyCopyForLong` is expected to fail.
