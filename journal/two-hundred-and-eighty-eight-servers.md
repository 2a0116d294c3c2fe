# 288 servers and 50 routers

**Question.** Relays begin at 257 servers and herding needs 50 routers, and one machine can show neither. What stops such a cluster short of its goals?

**Method.** Commit `ed300521`, with `bin/scale`, TLS and 50,000 listings a server. Four servers shared each of 72 virtual machines of 4 cores, where a busy one got about 0.6 of a core. One run each.

| Load | Outcome |
|---|---|
| A first load | 72,000 listings in 190 s, after which the loaders gave up. With `--placement hash`, 38,204 a second |
| 500 searches a second | p99 87 ms |
| 4,000 | All answered, p99 287 ms |
| 8,000; 16,000 | 6,401 answered; 1,822 |
| 5,760 writes a second, on a level cluster | Write p99 41 s, search p99 6 s |
| 20 servers cut off, at 1,000 searches and 500 writes a second | During the rebuild, search p99 1.5 to 10 s, and writes up to 73 s |

No answer was wrong. In each failure, some mechanism of control cost more as the cluster grew or fell behind, and no simulator had charged anything for control.
Busy relays were accused of being dead: all 20 of the accused under overload were relays, whose heartbeats shared a thread and a connection with their frames.
Heartbeats now have their own. That has been tested with the other thread blocked, and its gain has not been measured on machines.
