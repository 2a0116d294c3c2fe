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
| A leader may have only 6% of a server's listings in flight, so a small index grows by at most that much for each trip through the bank. Trips are slow on cold, busy servers. | Open |
| With 600,000 listings in flight, each leader had some 1,400 parts waiting, and routers renew each every 0.8 s. The replication loop took 23% of a server's CPU. | Open. Waiting parts should need no renewal, or routers should hold them. |
| A bulk ends with its slowest listing, and parts take turns. So all bulks near their ends together, and then nothing raises the means. | Open. Serving the oldest request first was not tried. |

The fixes have not been run on machines. [The simulator's figures](../the-bank.md#what-each-change-gained) are in the journal.

**To avoid it,** keep about 100 listings in flight for each server, until each holds some 5,000. That figure is a guess from the simulator's runs.

**Tests.** `LedgerTest.aListingThatHasMovedHereIsCountedHereOnce`. `MoreWaitingTest.aFirstLoadIsNearlyAsQuickAsHashing` is expected to fail. The first cause has no test.
