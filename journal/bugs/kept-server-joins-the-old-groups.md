# A server that kept its disk vouched for groups that it had joined since

Status: fixed
Kind: lost data

**Found by** a tester of backups.

**How it showed.** All nodes but one server were put back. While the repository was out, the other groups were rebuilt on that server. `latest` then had 684 of 1,200 listings, on green.

**Cause.** `253de182` asked a member of every group, but each still had one note for the whole server. It counted for copies that came from old disks later.

**Fix.** A note is for the groups in which the server was in sync, and ends with each one's copy.

**Test.** `LogAfterOldDisksTest.aServerThatKeptItsDiskVouchesOnlyForItsOwnGroups`, `FileNotesTest`.
