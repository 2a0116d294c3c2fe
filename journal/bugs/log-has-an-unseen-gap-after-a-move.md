# A repository that was replaced by its copy got a gap in its log, on green

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools. A repository was copied, and the copy was later mounted at the same path. Health and `_log` showed nothing, but `latest` was refused for a gap.

**Cause.** The router went on from the marks in its memory. The copy lacked the rounds that led up to them.

**Fix.** Before it lists a round, the router checks that its last one is still there. If not, it begins afresh from the last round that the repository has.

**Test.** `LogBeginningsTest.aLogGoesOnFromWhereAnOlderCopyOfItsRepositoryEnds`.

**Cost.** One read of a byte for each round. If the servers no longer keep the missing writes, a scan finds them, and [their moments are refused](moments-among-scanned-writes.md).
