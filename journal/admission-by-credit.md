# Admission by credit from the servers

**Problem.** [On 288 servers](two-hundred-and-eighty-eight-servers.md), 50 routers that were offered 16,000 searches a second answered 1,822.
[Each router's limit](overload.md) knew nothing of the others, so together they admitted 48,750 searches. A request that was 750 ms late was always made again, and in that queue all were.

One machine shows it with 8 servers, 8 routers and relays forced on. Searches take each server about 4 ms, and five times the peak is offered for 20 s.
The figure is good answers for each second of the search threads' CPU, over the same at the peak. Each row is one run on seven busy cores.

| Build | Figure | Median answer |
|---|---|---|
| `ed300521`, three earlier runs | 0.05, 0.06, 0.05 | |
| Credit alone | 0.36 | 0.1 s |
| The rules for hedges alone | 0.34 | 4.9 s |
| Both | 1.02 | 0.1 s |

Later `ed300521` and `08dcf6fd` took turns, three times each, on ten cores of their own. The figure was 0.10, 0.07 and 0.09 before, and 0.98, 0.98 and 0.99 after.
Good answers a second rose from 65, 58 and 63 to 267, 311 and 348. That can pass the peak of 265 to 291, which only 32 waiting clients set.
[Performance](earlier-timings.md#too-many-searches) has the rest of those runs.

## Options

| Way to limit | Why not, or why |
|---|---|
| A small fixed limit for each router | Sixteen gave 0.77 here, but held 288 simulated servers to 4,127 a second. |
| Each router's own answers of the last 100 ms, with no floor | The parts add up, but an idle router has none, and the limit ratchets to nothing once a search takes over 100 ms for any reason. Not built. |
| One pool: servers report all searches in hand, and routers admit while it has room | All routers see the same room for one round trip, which is herding. Not built. |
| Every router drops the same fraction, steered by the queue | A controller needs many round trips to follow a fivefold step. Not built. |
| **Servers report capacity and demand; a router's part of the one is its part of the other** | Chosen. It is right after one round trip, and adds no message. |

Capacity is searches answered over the time for which the search threads had a frame. That is time by the clock, so a collector, a relay's duty or a neighbour on the same core lowers it.
Routers take the slowest server that cannot be covered. The slowest of all would let any one pause among 2,000 shed searches.

## Each part

These use the real admission and fan-out over 12 simulated servers of one core (`LoadRig`), at five times the peak. Goodput is against 5,000 a second, which leaves nothing for frames.

| Change | Case | Goodput before | After |
|---|---|---|---|
| Credit | 1; 8 routers | | 0.99; 0.94, with p99 under 120 ms |
| Frames further apart as servers fill and askers multiply | 50 routers, direct | 0.64 | 0.80 |
| That, and hedges only out of earnings while servers are saturated, weighed by owners and work | 8; 50 routers, through relays | 0.75; 0.73 | 0.94; 0.97 |

Fifty routers that ask directly still lose a fifth to framing. Only gathering their frames can remove that.
The scale simulator charges more for a frame, and is harsher: on 24 servers, 3 routers got 5,800 a second in overload, 12 got 5,000, and 50 only 1,800, or about 3,600 with relays forced on.
With 50 direct routers a frame holds two searches, so capacity looks low, and a short queue keeps it so. Its costs had not been fitted yet.

## What failed

- **Demand as a count in each frame.** Servers kept one moving average and nothing for each asker, which was neat. But in an overload frames wait at the relay, and leave a second apart,
  so the average had faded by the time of the reply. The real cluster gave 0.42. Frames now state a rate, which stands while its asker has a frame at the server.
- **Parts in strict proportion.** A router that wakes from a freeze with seconds of requests would take nearly all the credit from a healthy one. We saw that by reasoning, not in a run. No part is now below an equal one.
- **Demand in every request.** A server that covered for another range heard the same routers through two relays. The scale simulator showed 12 routers counted as 20, and 0.7% of searches shed at 60% of the peak.
  Only first requests to owners and relays now state it. A router that changes relays is still counted twice for 250 ms, which reached 1.7x with 50 routers on saturated relays.
- **One budget for asking twice.** With ranges weighed by their owners, searches overdrew it, and a read waited for a cut-off server (the fault simulator's seed 387). Reads and each lane now have their own.
- **Capacity as a bare ratio.** After an idle minute the answers had faded, so one refused frame made it nearly 0, and the next hedge ran up a debt that stopped all others.
  After ten minutes it was 0, and the budget became NaN for good. One search now always counts as answered, and no frame weighs more than its lane's queue (`StaleCapacityTest`).
- **A pause counted at full weight at its end.** The longer it was, the longer the server then looked slow (`CapacityMeterTest`).
- **Judging by demand alone.** An instant's burst of 400 ms of work, at 80% load, shed 1,424 searches though it would have drained. And a queue of 300 ms at full load stood for ever.
  Demand now counts up to eight times the capacity, and a queue is cut after 2 s without time to spare.
- **Relays in `LoadRig` with slow searches** still collapse, at 0.2 to 0.5. Its servers have one thread, so a relay and its pings wait behind frames of a second. Real processes did not show it, but a
  machine that starved its network thread for seconds might.

## What it costs

- A burst of over 375 ms of the whole cluster's work, less what it is already doing, counts as an overload unless it comes within about 15 ms.
  Waiting for the queue to fill would put the first half second of every overload past 250 ms.
- Until routers shed, they take 256 searches in all. With 4 ms searches, the first second of an overload is therefore slow.
- A search with no `timeout` still lives for 30 s. A default of 1 s would turn a pause into failed searches, and admission already keeps queues under that.
- The loser of a hedge is not cancelled. Nor is a frame that waits for a paused server: in `LoadRig`, routers shed for up to 3 s after all servers had paused for 10 s.

## How much is admitted

| When | All routers together have in hand |
|---|---|
| Normally | Up to 500 ms of the servers' time, or 256 searches if that is more |
| Demand passes 1.5 times the capacity, and not by one instant's burst; or the servers have had no time to spare for 2 s | 100 ms, or 256 searches |
| The servers have no time to spare, and over 2% of searches are being shed | 100 ms, or 32 searches |

A search is also in hand while it travels. So while a router sheds and the slower servers are under 95% busy, its 100 ms and 32 searches grow, to five times as much at most.

Costly searches have their own credit, with ten times those times, and one search in place of 32. A router holds 4,096 of each kind at most, and always takes one. While it sheds, it holds no more than it answers in 150 ms, or 200 to 256.
