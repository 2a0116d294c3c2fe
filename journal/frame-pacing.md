# Pacing frames

**Problem.** At full size the cluster reached 2,300 to 3,000 searches/s flat out, but kept p99 under
100 ms only up to about 1,500, with 9.7 of its 12 cores busy. A server spent 490 µs on a search that
the kernel answers in 130. On a small cluster, a search cost 666 µs in all when flat out and four times
that at a fifth of the rate.

The cause was the batching rule. A frame left whenever fewer than two were out, so frames shrank until
their overhead had used up the spare CPU. Each one wakes two threads on every server and runs on cold
caches. Nothing was then left for a collection or a merge, which is what breaks p99.

**Options.** Six servers with 90,000 listings of 150 words, on eight cores of a busy machine, at 1,500
searches/s. One cluster, with the rule switched while it ran, in three alternating rounds of 8 s.

| Rule | CPU µs per search, all processes | p50, ms | p99, ms |
|---|---|---|---|
| Two frames out (1af74da) | 2,759, 2,497, 2,554 | 2.7 to 3.1 | 19 to 21 |
| One frame out | 2,486, 2,099, 2,539 | 2.1 to 4.1 | 17 to 26 |
| Two out, at least 4 ms apart | 1,645, 1,487, 1,960 | 4.7 to 5.6 | 15 to 20 |
| Two out, at least 8 ms apart | 1,414, 1,344, 1,575 | 7.7 to 8.7 | 21 to 27 |

**Choice.** 4 ms saves a third of the CPU for 2 ms of median latency. 8 ms saves a sixth of the rest for
3 ms more. The gap applies only while searches overlap, so one client searching in a loop never waits.

**A wrong guess.** "Batches form from what is waiting" sounds self-tuning, and it does reach the best
flat-out rate. But it tunes itself to full CPU at any load. We then expected one frame at a time to fix
that, and it hardly helped: the round trip is too short to gather anything.

## A gap that grows with the rate (85885c4)

At full size, 12 servers of 200,000 listings on 12 cores at 2,500 searches/s, with the gap switched while
it ran. One run of 15 s each; the machine's other cores were busy.

| Gap | Server µs per search | p99, ms |
|---|---|---|
| 4 ms | 296 | 196 |
| 12 ms | 258 | 167 |
| 20 ms | 261 | 136 |

Nothing is saved past 12 ms, so the gap was made to rise to that at 2,400 searches/s. It followed the arrival rate
and not the last frame's size, which feeds on itself and flips between the least gap and the most. Cheap and
costly plans leave together: 3% of searches are phrases, and alone they would make about a quarter as many frames again.

## Holding frames back when servers are busy (74669b1)

A frame used to stop holding back the next after 10 ms. That was meant for one stalled server, but on
saturated virtual machines it sent up to 16 small frames to servers that had finished none. Now a frame holds
until half of its servers have answered. One stalled server delays nothing, and a busy cluster gets larger frames.

## A gap that follows the frames' own time (8d25411)

The rate is the wrong signal for a client that waits for each answer, such as a pool of connections: its rate
settles where the gap holds it, with the CPU idle. So we built a second rule, a gap of twice the time that frames
take, up to 12 ms, and switched between the two on one full-size cluster. Two alternating runs each, on a busy machine.

| Rule | Searches/s with 2 connections | With 8 | With 32 | At a fixed 2,800/s: CPU µs per search | p99, ms |
|---|---|---|---|---|---|
| By the rate (74669b1) | 468, 467 | 1,229, 1,208 | 2,537, 2,454 | 3,057, 3,112 | 142, 147 |
| By the frames' time | 561, 563 | 1,713, 1,609 | 3,162, 3,065 | 2,969, 3,009 | 161, 102 |

It gives such clients a fifth to a third more, and loses nothing near the peak, where frames are slow and both rules
wait 12 ms. Three times the frames' time could not be told from two.

## Scheduling: three tries that did nothing

At 2,300 searches/s a quarter of the CPU was idle, yet search threads waited for a core as long as they ran,
and the median search took 40 ms. We tried these from outside, on the running cluster, for 12 s each.

| Change | p50, ms | p99, ms |
|---|---|---|
| None, before and after | 44, 36 | 152, 145 |
| A 0.1 ms scheduler slice for network, read and router threads | 47 | 176 |
| Searches, indexing and the compiler as batch work, with a lower priority | 40 | 224 |
| Each server pinned to one core (against 52 and 62 unpinned, at a busier time) | 61 | 184 |

The likely cause was the test bed: the machine's other 20 cores were overloaded, and Linux then stops looking
for an idle core on a wake-up. We did not confirm it. Tails are since measured only on a quiet machine.

## A longer gap near the peak (8e66131)

Once a search cost a server a few tens of microseconds, the frames' own cost showed again. Six servers of 50,000 listings on eight cores of a busy machine, at 5,000
searches/s, restarted for each of two alternating runs:

| Gap | Server µs per search | Router | p50, ms |
|---|---|---|---|
| Twice the frames' time, up to 12 ms | 103, 98 | 169, 156 | 23, 34 |
| Four times, up to 20 ms | 82, 88 | 144, 157 | 53, 36 |

The limit went to 20 ms. The factor stayed at two, for the sake of clients that wait for each answer, so the longer gap comes only when frames take 10 ms.
With `timeout=50ms` it then cost over a tenth of the answers in overload, so a gap is also at most a fifth of the timeout.

## By the servers' load (63ee9ad0)

A gap of twice a frame's time feeds on itself, since a longer gap makes a larger and slower frame. It also counts the network's delay as work. On four servers at 8,000 searches a second,
a fixed gap of at most 4 ms cut p50 to 0.84 and p99 to 0.82, for 8% more server CPU. But near the peak, with a 3 ms round trip, short gaps took p99 from 94 to 178 ms in a noisy run.

So the gap now follows how busy the servers' search threads say they are. We first averaged that over 2 s, as the capacity is. After a step in load, a simulated server then got 517 frames
in the first second, so it is now averaged over 250 ms. The new rule has not been timed by itself on real processes.

## The gap of a router without relays

It is 10 ms for each router, times the part of a core that a server spends on searching. It is at least 30 ms times the square of that part, and at least 0.15 ms for each server.
At [strides](../docs/fan-out.md#relays) of two and four it is at least 10 and 30 ms, or the servers' time for 96 searches if that is less.
