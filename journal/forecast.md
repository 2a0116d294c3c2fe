# A forecast for 2,000 servers

This was written before any such run. `fanout.Forecast`, which [the scale simulator](scale-simulator.md) has replaced, ran the real routers' and relays' fan-out over simulated machines of two cores.

| In the model | From [48 machines](routing-round-slow-machines.md) |
|---|---|
| A search on the median machine | 130 µs of a core. The kernel takes 75; the rest stands for reads, writes, tunnels and stolen time. This is the one figure that was fitted. |
| Machines' speeds | Log-normal with a deviation of 0.25, and another 0.3 from frame to frame |
| A frame; covering | 0.4 ms; a quarter more, and 4% for each share |
| An asker | 70 µs a request, and 1.2 µs to merge each answer. A relay takes that from its server's cores. |
| Stalls; the network | About 10 ms every 2 s on each machine; up to 4 ms each way |
| HTTP and the reading of hits | Not simulated: 30 ms are added to p99 |

Each cell is p99 in ms over 3 s, with one seed.

| Servers | Routers | 2,000/s | 4,000 | 6,000 | 8,000 | 10,000 | 12,000 |
|---|---|---|---|---|---|---|---|
| 12, direct | 3 | | | 69 | 77 | 105 | 1,261 |
| Measured | | | | 76 | 89 to 105 | 118 at 9,500 | 156, with 429s |
| 48, direct | 3 | | | 82 | 84 | 91 | 106 |
| Measured | | | | 86 | 87 to 100 | 116 at 9,500 | 297, with 429s |
| 48, relays | 3 | | 92 | 105 | 89 | 120 | |
| Measured | | | | 127 | Overloaded | | |
| 300, relays | 4 | | 89 | 99 | 101 | 3,261 | |
| 2,000, relays | 8 | 98 | 116 | 110 | 153 | 7,293 | |

The model is 10 to 20% too hopeful at 48, and more so through relays. It has no admission, so overload shows as delay.

**On these machines we predict that 2,000 servers hold about 2,000 searches a second at p99 near 100 ms, have p99 of 110 to 150 ms up to 6,000, and refuse searches from about 8,000.**
Every frame then meets some stalled server, so the wait for a hedge and the second pass are in the median. A rate of 15,000 on one core for each server is out of reach by a factor of four or more.

With even machines (0.05) at 40 µs, which is about what the three quiet ones gave, and 12 routers, the model gives 103 ms at 20,000 a second and 119 at 30,000. So quiet machines would carry the rate, and
the tail would still need work: relays that are [processes of their own](relays.md#a-duty-of-servers-or-processes-of-their-own), and a cheaper cover.
