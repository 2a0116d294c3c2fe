# With no leader, a line adds 4 s to the wait for a 503

Status: open
Kind: other promise

**Found by** a tester of [lines](../lines-for-an-id.md), before they were released.

**How it shows.** With all three servers down, updates of one id got their 503 after 9 s, and conditional writes among them after up to 11.8 s. `be0724e9` took 5.1 and 7.8 s. Nothing is lost.

**Cause.** A request waits 4 s in line behind an update whose read nobody answers. Only then does its own wait for a member begin.

**To try.** Fail those in a line when its first request finds the group down, as a bulk's later items do. Taking the time in line off the later deadlines would give 503s in a long line on a healthy group.

**Test.** `RacingUpdatesTest.withNoLeaderAnUpdateInLineIsRefusedAsSoonAsALoneOne` is expected to fail.
