# A server deleted the last copy of its groups

Status: fixed
Kind: lost data

**Found by** two testers of storage, as the cases `only-copies-deleted` and `sole-disk-deleted`.

**How it showed.** Servers that started on swapped disks, or under new names, deleted every group after 30 s. So did a replaced server that returned while its groups' members were all dead.

**Cause.** A copy was unwanted when the map's in-sync set named every member. The map goes on naming runs that have died. A store also did not know its server.

**Fix.** `Discard` waits until the map has every member serving, and then asks each of them. The copy goes only if all report a commit at least as late as its own log.
A store keeps its server's name with [its map](old-map-erases-index.md), and any other server exits with "the record store belongs to".
The script of `only-copies-deleted` waits for the misnamed servers to join, so it ends in an assertion: its logs show the refusal, and no deletion.

**Test.** `LastCopiesTest`. Its tests of a handed-over copy failed before the fix.

**Cost.** One call to each member before a deletion. A disk can be used only under its server's name. A store from an earlier release takes the name that it is first started under.
