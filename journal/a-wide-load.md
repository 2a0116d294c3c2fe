# A load of many large servers

**Problem.** 400M listings are to go onto 288 servers of six cores, at 1,560 a second each. The machines are virtual, and their hosts take 10 to 64% of their time. Every bulk touches every server, so the slowest sets the pace.

## Tiny parts

A router cut every bulk into slices of 4 MiB, and each slice into a part for each group. With 1,152 groups a part has 1.5 listings, however large the bulk.
Three warm servers with 24 groups, on four shared cores, were given bulks that make such parts. These are µs a listing, for all copies, without folds and compilers.

| Listings a part | Store | Replication | Network | Word counts | Router |
|--:|--:|--:|--:|--:|--:|
| 1.8 | 235 | 115 | 83 | 124 | 134 |
| 4 | 234 | 100 | 78 | 125 | 115 |
| 10 | 212 | 80 | 64 | 110 | 103 |
| 42 | 182 | 61 | 53 | 101 | 97 |

A slice now grows by 4 MiB for each 64 groups, while the router's budget is under half full. `bench` has `--load-bulk` to fill it.
Joining the parts of different requests would help clients with small bulks too, but a part has one request's permit, date and receipt. It was not built.

## Too little under way

A leader worked on 512 KiB of a group's bulks at once, which is 64 listings. On a slow member each stage's thread stalls in turn, and the others then run dry, so its cores were half idle while it held up the load.
Six simulated servers of six cores, one 2.5 times as slow, stored these thousands of copies a second, in steps of 2 s after the first.

| At work in a slow group | Parts of 9 | Parts of 1.8 | The slow server's cores, with parts of 9 |
|---|---|---|--:|
| 512 KiB | 10.0, 15.3, 11.3 | 10.4, 8.9, 15.5 | 3.3 |
| 2 MiB | 18.5, 23.9, 17.9 | 17.2, 12.0, 17.5 | 3.9 |
| 4 MiB | 19.2, 20.0, 18.4 | | 3.8 |

The limit now grows with a server's cores and heap, and is 2 MiB at five or six. Servers of two keep theirs, which was chosen so that claims do not expire in an overload.
A limit of one second's acknowledgements would size itself, but would keep small writes and claims waiting for that second.

## A full machine

On 36 real machines the slowest were then 90% full, half of it stolen, and the median 60%. Which were slowest changed within a minute, so they cannot be left out beforehand.
A leader receives, places and sends each listing, and a follower only receives it. So in a load a full machine now hands its leads to its idlest peers, whose heartbeats say how idle they are.

| Six simulated servers of four cores, one 2.5 times as slow | Thousands of copies a second, from 12 to 16 s and to 20 s |
|---|---|
| Leads stay, for two seeds | 15.7, 17.6; 17.0, 17.3 |
| Leads are handed over | 24.9, 21.4; 25.4, 23.1 |

From the real machines' threads we expected only 14%. Leads move only while bulks pour in, since each handover holds up the group's writes.

On three real servers, one of which shared its only core with a busy loop, 100,000 listings were loaded onto as many. The machine's load was over 100, and **these runs are too noisy to show the gain**. Every count was right.

| Listings a second, for six seeds | Mean |
|---|--:|
| Leads stay: 1,121, 1,636, 1,185, 1,051, 1,593, 1,348 | 1,322 |
| Leads are handed over: 2,140, 1,359, 1,409, 2,001, 1,046, 1,462 | 1,570 |

In the first three, each group's rate was near the one that counts as a load, and leads went to and fro up to three times. A lead that has moved now stays down to a quarter of that rate. In the last three, each left once.

| Weighed | Verdict |
|---|---|
| A full machine indexes its standby later | It would save 18%, but listings would have to be read and analysed again, for minutes after the load. Not built. |
| Clients put a slow group's listings aside, and go on | Each machine would then count by its mean speed. But placement would give a server whose groups lag more of their listings. Not built. |
| The store writes only every 20 ms | 10 µs of 850, in three pairs of runs. Not kept. |
| A full machine compresses less | Without a dictionary a copy takes 31 µs for 53, and 1,735 bytes for 1,296. Most loads fill their machines, so this stays the option `evenkeel.plainZstd`. |
| A heap of 2 GiB from the start | The collector takes 13 µs a listing for 62. It is worth setting where memory is spare. |

Only entries of 32 KiB were compressed by a spare core, so with small parts the store's one thread did it all. Now any entry is while that much waits. That thread went from 134 to 100 µs a listing, and the two together stayed at 215.

## A slow router

`bench` gave the routers their bulks in turn, so all its connections came to wait at the slowest. Each connection now keeps to one router, and moves on when that gives no reply.
Choosing the router with the fewest in flight does little where each client has fewer connections than there are routers, and draws every bulk to one that fails at once.
