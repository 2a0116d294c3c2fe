# A write got a 429 because its group's leader changed while it waited

Status: partly fixed
Kind: other

**Found by** racing writes to one id while servers were paused or restarted.

**How it showed.** A plain write that a later one had passed got a 200 `noop` from the leader that had logged both, but a 429 from the next.

**Cause.** Only the leader knew what the later request had done. That was on purpose: the group's clock loses the time that the last entry took to reach the next leader, so an earlier write can look like the later one.

**Fix.** Each message of entries now has their *traces*, and a time that the follower's own clock had passed when it was sent, which the leader works out from heartbeats. A follower keeps the last 256 KiB of them.
When it comes to lead, that time bounds both how early the later request came and how early it was committed, whatever the clock has lost.

| Way to date a trace | Verdict |
|---|---|
| By the group's clock, as stamps are | A write that lay at a paused follower supersedes its client's next. `aWriteThatWasGivenUpDoesNotSupersedeItsClientsNext` shows that loss. |
| By when a heartbeat was taken from its queue | Safe, but up to 125 ms too early, so most late writes were still refused. |
| **By when the heartbeat arrived** | About 5 ms too early at most, on a quick link. |

**What is left.** A late write must have come before the later one, or within the window, by [bounds](../order-of-arrival.md) that widen by 2% of its wait. A restart of all members forgets every trace.
A late index after an update is refused by any leader, which [lacks the update's values](../order-of-arrival.md#what-is-left).
In one run, the newest write of an id got a 429 when it met a handover of the lead. That has no test, and its cause has not been traced.

**Test.** `LateAcrossLeadersTest`. Open: `NeedlessRefusalsTest`.
