# A moment is only as true as the leaders' clocks

Status: open
Kind: wrong answer

**Found by** a review of the known limits of backups. A leader whose clock is 5 s fast keeps its last 5 s of writes out of a moment.

**Cause.** A write is dated by its leader alone.

**Fix to try.** Carry the latest time seen on messages, so that a cut at least respects the order of cause and effect. Nothing in the cluster can tell the true time. No attempt has been made.

**Left on purpose.** The same review noted that a moment has shipped writes which `accept-rollback` or `declare-lost` gave up. Those were acknowledged, and the log is the only way to get them back.

**Test.** `LogTest.aLeadersFastClockKeepsNoWriteOutOfItsMoment` is the known bug.
