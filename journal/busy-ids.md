# One id that many routers write

In [the run for rate](the-run-for-rate.md), bulks took up to 10 s at 20 writes a second for each server, and 32 s under herding. We suspected the bank. Three things pointed elsewhere:

- The servers' logs from the steps of searches have no wait for balance.
- Latency rose through each step and drained after it, on all clients at once, as behind one full queue.
- Under herding, seconds with only new listings took 0.5 s, between seconds that took 19 s.

`bench` sends a fifth of its edits to 100 listings. The first gets 89 a second out of 5,760 writes, and 617 out of 40,000.
A leader declined any attempt that was sent before the id's last write was logged, [in case its client had given up](bugs/late-write-follows-a-newer-one.md).
So each write overtook all the others on their way, and an id took one write for each round trip.

## Options

| Option | Verdict |
|---|---|
| Exempt external versions | Rejected. It narrows the promise, and leaves plain writes as they were. |
| Compare with when the other request reached its router | Rejected. It leaves a router less time to notice a close. |
| **Compare with when the other part first reached the leader** | Chosen. That part could have been logged then, so the margin is the same. Parts that wait together no longer overtake each other. |
| Keep the retries in strict order | Rejected by reasoning: they come back in any order, so few would pass in each round trip. A part now waits only for those that it would overtake. |

Two more queues stood behind that one.

- **A bulk with the id seven times took seven commits,** since each edit claims room against the last. Now only the last edit of a run is placed and stored.
  Our first version also folded a creation into its edit. The fault simulator caught that: it was logged as a new listing, and acknowledged as an edit before it was searchable.
- **A router's bulks with the id took a commit each.** They now share one, as single writes did.

## What each change gained

These are write p99s in the scale simulator, on 24 servers, for successive steps of one seed. In the last three rows the busy ids get their part of 40,000 writes a second, and most other writes are left out.

| Setting | Change | Before, ms | After, ms |
|---|---|---|---|
| 50 routers, 5,760 writes a second | Overtaking and runs | 272; 1,049; 1,663 | 89, in the first step |
| The same | All three | The same | 75; 46; 70 |
| 50 routers | Overtaking and runs | Not run | 151; 141; 139 |
| 32 routers, syncs of 100 ms | Bulks share commits | 528; 819; 1,180 | 301; 330; 334 |
| 125 routers, and 72 servers of 0.6 core and 3,000 listings | Bulks share commits | 602; 1,196; 1,827 | 428; 905; 1,352 |

**The last row still falls behind,** to 2.3 s after 6 s. Its cause was not traced, but its busiest server took over two of its machine's four cores. One id's writes all fall on three servers, and no change here spreads them.

`BusyIdTest` and `ConvoysTest` fail without the changes. Nodes now [log their slowest write](../docs/operations.md#finding-a-slow-write), which would have named the group at once.

## Claims for room

A claim is for one version of a listing. So when an id's edits had to ask for room, each write voided the claims of all that waited with it.

| Option | Verdict |
|---|---|
| One entry with many receipts | Rejected. It changes the log's format. |
| Log the earlier edits' receipts first | Rejected. They could commit without the edit that replaces them. |
| Store the last, and answer the others as superseded | It is what happened anyway, once they were 10 ms behind. They get no version. |
| **Store the last with a version that leaves room for the others, and log their receipts after it** | Chosen. No message or format changes. |

`IdQueue` replaced `RetryQueue`. Parts now wait in it at the leader, behind a claim or a declined part, where they used to be bounced to their routers with growing pauses.

In `BusyIdTest`, 200 routers send 3,000 edits in 3 s, and a claim takes 4 ms. The slowest takes 49 to 74 ms.

| Edits that get a version of their own | Without folding | With |
|---|--:|--:|
| Plain. The rest are superseded. | 706 | 2,409 |
| With a second id in one part in twenty | 713 | 2,612 |
| With external versions, 1 ms apart. The rest conflict. | 575 | 1,363 |

An edit cannot ride with one that was sent before it reached the leader, since that one's client may have hung up and made it. That is most of what is left.

## A queue in one router

On real processes the claims were not the limit. With three routers, `bench --workload busy-id` fell further and further behind. Each edit is 8 KB with its analysis, so a part holds 48, and a router sends one part at a time.
On starved cores that was ten parts a second.

Edits that do not fit in the part, and that a later one of the same convoy replaces, are now not sent (`Surplus`). They are superseded, and so get no version. Sending them without their sources would keep the versions, but a leader could then be left with nothing to store if it refused the last.
The same rule turns a 429 into a 200 when a new leader refuses a late edit, and stores a later one of the same convoy. With no such edit, the 429 stays.

Three servers, three routers and `bench` shared four cores of a machine at a load average of 60, and the machines were restarted in turn meanwhile. Write p99 was 27 s before, and 1.4 s with the first of those two changes, in one run each.

## Short of cores

Three servers with 20,000 listings in all, three routers and the client shared three cores of a machine at a load average of 50 to 170. Each row is one run at 1,000 edits a second.
The *lean* client is a script that sends prepared requests, 100 every 100 ms. `bench` itself takes 0.5 to 0.8 of a core at this rate.

| Client | Other writes a second | Event | Write p99 |
|---|--:|---|--:|
| Lean | 0 | None | 131 ms |
| Lean | 100 | None, on two cores | 464 ms |
| Lean | 60 | One machine restarts on the third core | 357 ms |
| Lean | 60 | Two restart in turn, and share that core | 628 ms |
| Lean | 100 | One restarts on the third core, while the others are still cold from a roll | 10.7 s, and 1,766 got a 503 |
| Lean | 100 | `--event roll`, with all cores shared | 4.4 s |
| `bench` | 100 | None | 6.1 s; 2.8 s |
| `bench` | 100 | `--event roll` | 20 s, and 1,659 got no reply and were sent again |

So **the target of 500 ms holds only while cores are spare, and is missed in a roll.** In `bench`'s runs without an event, no router logged a write of over 0.6 s, so the queue was in the client or ahead of the routers' sending.
In the rolls, the slowest commits waited for some server's index, in every group alike. We suspected that the indexer waited for a thread of low priority, but in 118 thread dumps of two milder runs it was asleep or briefly at work.
Nothing was changed. A roll on separate machines has not been measured.

## The queue was in `bench`

In one such run `bench` saw writes take 31 s, while no router logged one of over 1.6 s. It sent writes with Java's own HTTP client, which took 0.5 to 0.7 of a core at 1,100 requests a second. Once that fell behind, it stayed behind, and thousands of requests got no reply.
Writes now go through a pool of Netty connections, as searches do (`PooledClient`). The cluster was not changed.

These are steps of 60 s in turn, with seed 1000 and 100 searches a second, on the same three cores at a load average of 80 to 215. The first pair came just after a roll, with cold servers.

| Client | Write p99 | Its cores | Writes sent again |
|---|--:|--:|--:|
| Java's | 42 s; 147 ms; 273 ms | 0.6; 0.4; 0.5 | 7,999; 0; 0 |
| Netty's | 639 ms; 99 ms; 145 ms | 0.2 | 0 |

**So a warm cluster meets the target of 500 ms, and a roll on shared cores still misses it.** Two rolls had write p99s of 3.4 and 10.5 s. No write failed or was sent again, but 9 and 40 searches did not get an answer.
The cores were full throughout, since each returning server and coordinator start and compile on those of the rest. The slowest parts of the busy id's group took 2.2 and 3.6 s.
Other groups' parts waited up to 8.6 s for balance at a server's return, with under 7,000 listings a server. At such latencies `bench`'s 2,048 connections are all in use, and the rest of the wait is probably for one of them.
