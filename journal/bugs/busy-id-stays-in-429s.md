# A router that once fell behind on a busy id refused all writes to it

Status: fixed
Kind: other

**Found by** a tester of the promises.

**How it showed.** 96 clients wrote one id through a router that was paused for 0.5 s, and one more used another router. From 10 s later on, 724 of 724 writes got a 429.

**Cause.** A part ended at the next write of an id that had a late one, whichever request that came from. So N late writes took N commits, which made the writes behind them late.

**Fix.** It ends only at the same request's next write. The same run then refused 0 of 10,802.

**Test.** `ConvoysTest.thoseThatAreLateShareOneCommitToo`.
