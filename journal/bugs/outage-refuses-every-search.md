# An outage was taken for lag, and every search got a 429

Status: fixed
Kind: other promise

**Found by** a tester of the fixes.

**How it showed.** Nine idle servers lost their coordinators, and then one of themselves. From 10 s to 18 s after that, searches got a 429 in place of a partial answer.

**Cause.** The [rule for lagging members](split-makes-searches-partial.md#when-all-members-lag) took a group for well if two members had replied. But their leases had lapsed because the third was dead.

**Fix.** A group only lags if all its serving members have replied.

**Test.** `LaggingTest.aGroupWithDeadMembersIsStillNamed`.

**Cost.** If one member is silent while the other two lag, the answer is partial.
