# A leading coordinator that was cut off from the servers kept the lead

Status: fixed
Kind: crash or hang

**Found by** a reader of the code, and shown in the simulator only.

**How it showed.** The leader heard its peers and no server. The others sent the servers to it, so no eviction was taken, and it marked every server down.

**Cause.** Raft asks only that a leader reach its peers.

**Fix.** A leader that has heard no server for 2 s asks the others to probe one (`SecondOpinion`). If that answers them, and then still not the leader, the leader steps down.
At first it won the next election every time, so it also stands for none for 5 s. A leader that still reaches some servers stays.

[Passing calls on](leader-misses-a-few-servers.md) has since replaced the stepping down.

**Test.** `CutOffLeaderTest`.

**Cost.** One more kind of message. Evictions wait for about 6 s after such a cut.
