# One server that kept its disk let a branch go on with used epochs

Status: fixed
Kind: lost data

**Found by** a tester of backups.

**How it showed.** Of six servers and the coordinators, all but one server were put back. `latest` lacked 374 of the 1,000 later writes, on green.

**Cause.** That server proved the branch, but it stores the map only when its own groups change. The other groups used epochs again, so their new writes seemed to be shipped.

**Fix.** Unless the coordinators know the newest file, a member of every group must.

**Test.** `LogAfterOldDisksTest.aServerThatKeptItsDiskVouchesOnlyForItsOwnGroups`.
