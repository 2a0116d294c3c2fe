# On full cores, writes are slower than in 0.3.0, and a busy listing's updates are refused

Status: open
Kind: other

**Found by** the testers' case `restart-stalls-edits`, which restarts servers in turn under a job board's traffic. It fails if a write takes over 1.5 s.

**How it shows.** Five servers, two routers, three coordinators and the client shared four cores of a busy machine. Those were over 90% busy, also before the first restart. Each row is one run, and the last four followed each other in this order.

| Build | Compilers | Restarts | Single writes | Over 1.5 s | Slowest, s | Refused |
|---|---|--:|--:|--:|--:|--:|
| `63f26174` | Both | 3 | 3,983 | 295 | 11.7 | 47 |
| 0.3.0 | Both | 1 | 1,302 | 12 | 3.2 | 3 |
| 0.4.0 | Both | 1 | 1,805 | 87 | 7.5 | 15 |
| 0.4.0 | The quick one | 3 | 2,740 | 145 | 10.4 | 37 |
| 0.3.0 | The quick one | 3 | 2,575 | 18 | 3.9 | 1 |

So both releases fail the case there, and 0.4.0 by much more. Its typical write took twice as long. Nearly all its refusals were of the five busiest listings, and most were updates. The busiest gets three writes a second.
The audits of the last four runs found no loss and no wrong answer.

**Cause,** from the logs of the third run, and not confirmed by a patch. Three things add up:

- An edit [waits until it is due](../timed-edits.md). The slowest commits took 0.7 to 1.5 s, and most had waited for that.
- An attempt that has waited on its way is [dated again](../../docs/replication.md#how-a-leader-tells), up to three times. That took 1.9 s of one write's 3.0 s.
- An update needs a commit to itself, and plain writes wait only 1 s in [its line](../lines-for-an-id.md). Once one has passed it, it is late. This is [the limit on racing updates](racing-updates-are-refused.md), which slow commits bring down to a few writes a second.

**Wrong guess.** The case's [first cause](returning-server-lowers-every-cap.md) was a wait for balance, and a server's return has changed since. But in the 40 s around that run's return, the leaders logged one such wait, of under 1 ms.
The restart matters only since a server that starts takes CPU from the others. Another run had writes of 3.7 s, and refusals, before any server had stopped.

**To try.** Let plain writes wait in line for as long as a few of the group's commits take. Do not date an attempt again while no other request names its ids.

**Test.** `SlowCommitsTest.norWhileTheyAreAsSlowAsOnFullCores` is expected to fail. It has messages take up to 150 ms in place of full cores. Of 200 writes, 44 then get a 429, and 8 run out of retries and get a 409.
