# A moment was only as true as the leaders' clocks

Status: fixed
Kind: wrong answer

**Found by** a review of the known limits of backups. A leader whose clock is 5 s fast keeps its last 5 s of writes out of a moment.

**Cause.** A write is dated by its leader alone.

**Fix.** While there is a repository, each server and router compares its clock every second with a panel of up to five servers, [one for each machine](routers-machine-votes-twice.md). If most of them show its clock to be wrong, it uses their median. A sound clock is never changed.

**What no design can do.** Two runs in which all clocks are 5 s fast, or all are right, look the same from inside. So do those in which one of two machines is fast, or the other slow. A reading is also uncertain by half its round trip. So the cut needs most clocks to be right, and an error of under about 40 ms passes. A node that has just started uses its own until the first replies.

**Not chosen.** Carrying the latest time on messages would spread one fast clock to every node.

**Left on purpose.** The same review noted that a moment has shipped writes which `accept-rollback` or `declare-lost` gave up. Those were acknowledged, and the log is the only way to get them back.

**Test.** `WrongClocksTest`. It replaces a test with a single clock, which nothing could pass.

**Cost.** Up to five small calls a second from each node. It takes feature level 16.
