# Finding the slow server and the slow search

## The problem

A server that was stopped for 0.4 s of every 0.5 showed nowhere: it stayed in sync, and its neighbours covered it. Nor did the searches
that took the median from 8 ms to 181. Each router knew only its own last two seconds.

## Two views of a server

A server cannot see that it is late, and an asker cannot see why. So both are shown. Routers and relays give lateness and covers, from
the judgement that they make anyway. The server gives its CPU per search, and how late a timer of 50 ms fires.

With six servers at 1,000 searches a second and that same stutter, the server showed as 126 ms late, covered 410 times a second, and
stalled for 74% of the time. No other was over 1.1 ms. Its CPU per search was the lowest of the six, so that figure alone would have missed it.

## History over all routers

Routers are not in the map, so nobody can ask them all. None of the rejected options was built.

| Option | |
|---|---|
| Leave it to Prometheus | Still possible, but `status` and the page would show one router |
| Put routers in the map | A map version for each start and stop of a process that holds nothing |
| Report to the coordinators | Work in step with traffic, for processes that are kept small |
| **Report to the first two live servers** | Two messages from each router every 2 s. One keeper would lose the history in the failure that it is wanted for. |

Whole histograms travel, because percentiles do not add up. Servers do not report: 2,000 of them would load two keepers all the time,
so they are asked over the tree, and only when someone looks.

## The slow log keeps a few

When one search slows a cluster, thousands pass any threshold, and most are victims. A router keeps the three slowest of every 2 s among
costly searches, and three among cheap ones. The time includes rendering, or highlighting would not show. Server CPU for each search would
name the cause more surely, but a frame is timed as a whole, to save two system calls a search.

## Red when writes are refused

Health came from the map alone. Without the coordinators the map cannot change, so a server lost then left it yellow while that
server's groups refused writes. A router that cannot reach the coordinators now asks the servers itself, once a second.

## The stages in the logs

While over 1% of a router's frames take 25 ms, it logs `As a router`, `As a root` or `As a relay` every 10 s. The line names the peers that were most often last, gives the servers' [capacity and demand](../docs/fan-out.md#overload), and times these:

| Stage | Time |
|---|---|
| `wait` | From a frame's first search until it leaves |
| `median`, `last` | From then until the median answer, and the last |
| `merge` | Merging the answers and handing them on |
| `travel` | A round trip, less the time for which the peer had the request |
| `fetch` | Fetching one search's hits |

A server that takes 40 ms or more over frames of cheap searches logs `Slow frames` at most every 10 s, with their time by cause. `evenkeel_slow_frame_seconds_total` has the same.

| Cause | The frame was |
|---|---|
| `map` | Waiting for a version of the map |
| `edits` | Waiting for the index to show an edit, or for a neighbour's word on one |
| `queue` | Behind other frames |
| `searching` | Using CPU |
| `collector` | Stopped by Java's collector |
| `core` | Waiting for a core, or for a page of the index |
