# The messages of a steady write

**Problem.** On 48 machines of two cores, at 139 writes a second for each server, a write cost the servers 7 ms of CPU, against 1 ms in a bulk load. A third of the machines' time went on sending, through tunnels that use the same cores.

**Choice.** A server that is busy with searches admits the small parts of bulks [on a beat](../docs/replication.md#feeds-beside-searches). The entries of one sync are reported once, and reports travel on the connection of the appends.
In the simulator that halves a write's packets and wake-ups, and takes a third off its CPU. **The target of 3.5 ms is missed:** with the other changes of this release, [the machines](timed-edits-on-48-machines.md) gave 4.0, where 0.3.0 took 5.0.

## Counts

These are from [the scale simulator](../docs/scale-simulator.md) with `--traced`, which now counts packets, TCP's bare acknowledgements and wake-ups. It charges no CPU for those acknowledgements, and its edits replace a listing's whole text.
There are 48 servers of 100,000 listings, six routers and 4,000 searches a second. Each router gets ten bulks a second. Each column is one step of 2 s with seed 1. All have [timed edits](timed-edits.md), and the beat is fixed at 200 ms.

| A server, each second | No writes | 139 writes, before | After |
|---|--:|--:|--:|
| `Append` sent | | 760 | 339 |
| `Progress` sent | | 584 | 273 |
| `WriteReply` sent | | 112 | 115 |
| `Counted` sent | | 62 | 64 |
| Polls and their answers sent | | 59 | 48 |
| kB sent and received | 1,725 | 6,233 | 6,226 |
| Packets sent; of which bare acknowledgements | 472 | 2,157; 294 | 1,257; 151 |
| Wake-ups | 1,007 | 3,474 | 2,126 |
| CPU ms: the network's thread; the tunnel | | 201; 380 | 143; 246 |
| The store; the indexer; the loop | | 157; 37; 56 | 87; 23; 41 |
| All, with the tunnel | 419 | 1,328 | 1,020 |
| **For a write: packets; wake-ups; CPU ms** | | **12.1; 17.7; 6.5** | **5.6; 8.1; 4.3** |
| Search p50 / p99 ms | 30 / 54 | 54 / 114 | 44 / 91 |
| Write p50 / p99 ms | | 377 / 1,073 | 397 / 791 |

A bulk of 111 writes is spread over 192 groups, so an entry had 1.3 writes, and each entry took its own three rounds with two followers. Those were four fifths of the packets that writes caused.
Placement was not the cause: a write seldom asks for room, and `Counted` is one message for two writes. Nor did writes add to the reads of hits, though the simulator's hits are never edited ones.

**The roofline.** With five beats a second, a server's four groups need 120 appends and 120 reports, and 58 attempts need a reply each. That is 2.1 packets for a write. The bytes cannot fall, since each listing and its analysis must reach three servers.

## What each change gains

Twenty-four simulated servers of 200,000 listings took the same writes, with no searches. Each row adds to those above it, and has seeds 1, 2 and 3.

| Change | Packets a second | Wake-ups | CPU ms, with the tunnel | Write p99 ms |
|---|---|---|---|---|
| None | 1,560; 1,769; 1,615 | 2,447; 2,813; 2,648 | 926; 1,039; 891 | 512; 602; 741 |
| The beat | 869; 969; 895 | 1,194; 1,283; 1,242 | 598; 725; 604 | 362; 506; 371 |
| One report for the entries of a sync | 770; 841; 790 | 1,030; 1,078; 1,056 | 555; 646; 565 | 352; 451; 358 |
| Reports and counts on the appends' connection | 702; 764; 722 | 1,011; 1,074; 1,060 | 535; 640; 566 | 344; 479; 369 |

On real processes, six servers and two routers with TLS and hashing shared four cores of a crowded machine, and had only the quick compiler. Bulks of 33 writes of 20 words came at random, 450 writes a second.
One cluster was switched between the rows, in three rounds of 10 s. Figures are for one write, on all servers. Packets are the kernel's counts for each socket.

| Change | Messages | Packets with data | Bare acknowledgements | Wake-ups | CPU ms | Bulk p50 ms |
|---|---|---|---|---|---|---|
| None | 6.9; 6.5; 8.7 | 4.2; 4.2; 4.4 | 2.3; 2.3; 2.3 | 9.0; 8.9; 9.5 | 5.2; 4.6; 6.7 | 137; 115; 343 |
| The beat | 6.2; 5.5; 6.8 | 3.3; 3.0; 3.1 | 2.1; 1.9; 2.1 | 9.0; 7.7; 9.1 | 5.0; 4.4; 5.1 | 247; 233; 254 |
| One report | 4.5; 4.4; 4.9 | 2.7; 2.8; 3.0 | 2.0; 1.9; 2.0 | 8.6; 8.5; 8.4 | 4.3; 4.2; 4.6 | 251; 233; 233 |
| One connection | 4.4; 4.6; 5.4 | 2.6; 2.8; 2.9 | 1.4; 1.4; 1.4 | 8.0; 8.9; 8.2 | 3.6; 5.0; 4.8 | 189; 241; 257 |

So packets fell by over a third there, but **the gain in CPU is within that machine's noise**. A beat had under three bulks, against twelve in the simulator, and a small cluster's bulk already shares one sync among all its groups.
A lone edit took 20 to 21 ms on those cores without the changes, and 18 to 22 with them. A simulated load moved as many bytes a second with the last two changes as without, and the beat needs searches. Neither a real load nor the peak of searches was timed.

| Smaller change | By itself, in one run |
|---|---|
| The words of the listings that a held part replaces are found while it waits, however many it has. Otherwise it waited for them on the beat, and then took a round of its own. | With two routers: write p50 from 393 to 222 ms, and a tenth fewer wake-ups |
| A part that is sent again or continued waits for no second beat. | Not measured |
| A server's metrics port no longer polls every 4 ms, which only dates writes. | Its accepting thread had woken about 160 times a second, for 1% of a core. |

**The cost.** On a busy machine a bulk waits up to 200 ms longer. Two clients that each wait for their last small bulk then send five a second each.

## Where to hold

| Option | Verdict |
|---|---|
| Let notices wait 30 ms for the next packet | Packets fell from 1,264 to 1,045, and wake-ups not at all. |
| Let all appends and reports wait 30 ms | Packets fell to 615, but wake-ups by only a sixth, since every entry still had its own sync and steps. It would also make the promises of timed edits late. |
| Hold parts at the routers | Not built. Their attempts would still come apart, by the routers' clocks and queues. |
| Log at once, and hold the appends | Not built. The leader would still sync each entry, and would renew promises for edits that no follower has. |
| **Hold parts at the leader, before anything is decided** | Chosen. Every later step is shared, no message is late, and the order of requests sees only a slow read. |

A held part is dated by when it was held. Otherwise it would [overtake](../docs/replication.md#attempts-on-their-way) every attempt at its ids that was sent during the wait.

## What failed, or was not kept

- **Resting after one beat with a single bulk.** With 15 bulks a second at random, one beat in six is such, and the beat was mostly off. It now takes three in a row.
- **Beats at the same moment on all servers.** We expected a follower to sync once for all its leaders. The simulator gained nothing. Real processes woke a tenth less often, with no clear gain in CPU.
- **Small attempts on the urgent connection**, and **one reply for an attempt.** Each would save about 50 packets a second. The first lets attempts pass each other, and a reply that waits would carry an old reading of the leader's clock.
- **A search of 150 ms in the simulator** was its own fault: its stand-in index showed edits that were not due, so every answer was held for them.

## What stands in the way

- **Rounds.** A link still carries about twice the roofline's messages. Promises are renewed while edits wait, and writes to a busy id go as small requests, which are never held. Holding those too would give a bulk two beats.
- **The write's own work.** Analysing replaced listings, counting, storing, indexing and folding are about 2 ms of the simulator's 4.3.
- **Searches with no writes** take 30 ms there: 10 for ticks, 11 in travel, 4 fetching, 4 on a core and 2 before a cover. Nothing was changed in those. With writes, the wait before a cover fell from 11 to 6 ms, and in the slowest searches from 60 to 12.
