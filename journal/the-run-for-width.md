# The run for width

We had about 240 core-hours. Two cores for each of 2,000 servers would use them up before the machines had started, so each server gets under half a core, for about twelve minutes.

## A trial on three machines

**The question, written before it.** With 18 servers on a machine of eight cores, how long do the start and a first load take, what do the compilers and the tunnels between machines leave for the work, and which rates should the run try?
One machine has no tunnels, and the simulator has no compilers.

**The answer**, at `6287f652`, with 54 servers, one router and listings of 400 words:

| Measure | Default settings | Without the optimizing compiler |
|---|---|---|
| Starting 18 servers | 26 to 29 s | 12 to 18 s |
| A first load, with the cores full | 4,000 listings a server in 214 s | 2,000 in 99 s |
| The compilers, in a server's first three minutes | 0.09 to 0.19 of a core | 0.01 to 0.07 |
| A machine's tunnel | 0.2 to 0.4 of a core | Not measured |

An idle server used 0.036 of a core. Just after the load, 20 writes a second for each server filled the cores: writes took 17 to 25 s, and 98% of 100 searches a second got a 429.
So the run can load only 1,000 listings a server, and must try writes and searches apart. We had guessed that the tunnels would be the limit, and that doing without the optimizing compiler would make a load much quicker. Neither was so.

## The run

**The questions, written before it.** On 2,000 servers, twenty to a machine of eight cores, with 32 routers:

1. Does the cluster form, load and stay level? One machine cannot hold 2,000 processes or their connections, and the simulator has no handshakes, memory limits or REST layer.
2. Is a server's overhead within 1.25x of that at 288 servers?
3. How many searches and writes a second does it take, and does it refuse the rest without collapsing?
4. Do the promises hold when 20 servers are destroyed?

| The simulator's forecast | |
|---|---|
| Green | 45 to 60 s after the start |
| 1,000 listings a server, of 80 words | 80 to 110 s |
| Searches, beside 5,000 writes a second | All answered up to 2,000 a second, with p99 of 300 to 800 ms. No rate has p99 under 100 ms. |
| Writes | 10,000 a second hold, 20,000 may, and 40,000 fill the cores |
| A loss | Every search is complete, no healthy server is evicted, and write p99 is 4.6 s |

So we expect no collapse, and expect to **miss the targets for speed**.
