# Four hundred million listings

## A trial at a 48th of the size

**The question, written before it.** We can have 2,048 cores for under half an hour, once. Which shape can load 400M listings in that time and fit them, with minutes left to search: 2,000 servers, seven to a machine of six cores, or 288 servers with such a machine each?
One machine cannot say. The borrowed cores are slower, their tunnels cost CPU, and each has 4 GiB and a small disk. Our own disk has no room for 8M listings beside the other work.
The smallest cluster that answers is six such machines for each shape, with one router and one client, which is the large run's ratio.

**The answer: 288 large servers.** Both trials ran `44b17a0c` at once, with listings of 400 words.

| Six machines of six cores | 42 servers | 6 servers |
|---|--:|--:|
| The servers' CPU for a listing | 4.7 ms, in the first three minutes | 1.05 to 1.2 ms |
| Listings a second | 5,600, with the cores full | 17,000, with 44% of the cores idle |
| So 400M would take, on 48 times the machines | 25 minutes | 8 minutes, at this width's pace |

Each small server compiles the same code for itself, and its compiler waits for a core behind the load. We ended that trial after four minutes, so its later pace is unknown, but it would have had to halve its cost to leave time for any search.
The six large servers loaded 8.34M listings. Each then had 13.5 GiB resident, 14 at its peak, and 15 GiB of files, 16.4 at their peak. A search cost each 0.2 ms.
Beside 833 writes a second, p99 was 40 ms at 3,000 searches a second, and 150 to 180 at 6,000, in steps of 30 s. At 9,000 the two small clients could not keep up.

**What we had not expected: the hosts took up to 64% of a machine's CPU,** for minutes. One such router of two held nearly all the bulks, and when it was destroyed the load stopped, since `bench` went on sending to it. `bench` now leaves a router that does not answer.

## A trial of width

**The question, written before it.** Does a large server's load keep its pace on 36 machines, where bulks are cut into small parts, relays are in use and the slowest machine is slower? And does the whole script work, from choosing machines to the loss of some?
Six machines have none of that. 36 is the least with three ranges and five routers.

**The answer.** 9M listings loaded in 182 s: 1,800 a second for each server at best, and 1,400 once two machines had lost half of their CPU. That would be 17 minutes for 400M.
A probe of 10 s ranks machines by speed, but did not foretell which would be stolen from.

Searches were far worse than forecast: beside 5,000 writes a second, which is the brief's rate for each of 288 servers, p99 was 460 to 490 ms at only 4,000 a second. [Covers were waiting for the slowest index](giving-way.md), which we fixed before the run.

## The run

**The questions, written before it.** With 400M listings on 288 servers of five cores:

1. Does the load end, level and whole, and how near is it to what the cores allow?
2. Does the cluster take 40,000 writes a second with p99 under 1 s, and what rate of searches beside them has p99 under 100 ms? What does it do when offered the brief's 30,000?
3. Where does the time go in each phase, and why are the last machines last?
4. Do the promises hold when 20 servers of one zone are cut off at once?

No smaller cluster has the memory or the disk for 400M. This one has 1,750 cores, which we can have for half an hour. If the load has not ended with nine minutes left, we stop it and search what is there.
Its scripts are first tried on eight small machines, since each names its own host.
