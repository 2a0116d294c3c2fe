# A bulk with one bad listing went on writing to the index that its alias had left

Status: fixed
Kind: lost data

**Found by** a tester of the clients.

**How it showed.** A bulk through an alias had one bad date, and waited for balance. About 4,700 of its 4,900 listings went to the old index after the
alias's switch was acknowledged. A reindex that began after the switch missed them.

**Cause.** The router told leaders whether to check a write's mapping version, and stopped asking once it had confirmed its map. It took every later change
to overlap the request. But a write that is logged after a change, and after a reindex that followed it, cannot be ordered before them.

**Fix.** [One rule at the leader](../outdated-writes.md), which the router cannot waive.

**Test.** `WritesTest.aWriteIsRefusedByALeaderThatKnowsALaterMapping` for the leader, and `MovedAliasTest` for the router. Both classes used to assert the exemption. At first they passed with the old router too, since the played leader ignored the waiver. It now heeds it, and `aBulkWithARefusedListingFollowsAnAliasThatMovesWhileItIsSent` fails without the fix.

**Cost.** Each stated change to an index has the writes that wait at its leaders checked and sent again.
