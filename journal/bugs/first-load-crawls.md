# A large cluster's first load crawls

Status: partly fixed
Kind: balance

**Found by** a load of 288 real servers, of 0.6 core each, with 600 bulks of 1,000 in flight.

**How it showed.** It stored 250,000 listings in 135 s, and moved 140,000. Hashing had loaded 38,000 a second. Two readings on green were 1.305x and 1.311x.
The scale simulator, with 100 bulks in flight, fell from 40,000 listings a second to 1,100 after 6 s, while 3,200 a second moved.

**Causes.** They are read from the logs, the simulator's figures and the code.

| Cause | State |
|---|---|
| The steward compared sums 100 ms apart, which move in steps. It took rising words for stuck ones, and forced moves for hundreds. Those moves took the room that the load needed. | Fixed. It compares over 1.5 to 3 s, and a rising word's patience does not run. |
| A listing that had moved counted twice on its new server, by its claim and by its count, until the move had passed. Words then showed 42 against a limit of 41, and 62 of them were excused, with caps from 46. That began 18 s before the first high reading, so both were probably real. | Fixed. The claim ends when the listing is counted. |
| A leader may have only 4% of a server's listings in flight, so a small index grows by at most that much for each trip through the bank. Trips are slow on cold, busy servers. | Open. The bound needs it. Trips are kept shorter by sending less when they are slow, and [more in a small cluster](../pacing-a-first-load.md#quicker-beats-in-a-small-cluster). |
| On slow servers the load outran the caps until nearly every claim was refused. Every word of a tiny index also passed for a riser, which filled the root. | [Fixed](../pacing-a-first-load.md) in the simulator |
| On 2,000 servers, flapping servers kept the bank from raising caps, and renewals used up a slow leader's time. | [Fixed](../the-run-for-width.md#why-the-load-gave-up), but not yet seen on machines |
| With 600,000 listings in flight, each leader had some 1,400 parts waiting, and routers renew each every 0.8 s. The replication loop took 23% of a server's CPU. | Fixed by the waitlist. |
| A bulk ends with its slowest listing, and parts take turns. So all bulks near their ends together, and then nothing raises the means. | Partly fixed. The rest of a part keeps its place. |
| The root's thread was full with merging news, and took its own backlog for late servers. A later run on 288 machines showed it. | Fixed, but not yet seen on machines |
| On starved simulated machines, a few healthy servers are evicted for silence after 50 s of a load. | [Fixed](starved-machine-is-evicted.md) |

[The journal](../the-bank.md#a-load-on-starved-machines) has the figures.

**Tests.** `WindowTest`, `NewcomersTest`, `WaitlistTest`, `StuckWordsTest`, `LedgerTest.aListingThatHasMovedHereIsCountedHereOnce`. `MoreWaitingTest.aFirstLoadIsNearlyAsQuickAsHashing` is expected to fail. The first cause has no test.
