# All threads on the oldest frame

**Problem.** A frame ran on one thread unless it had 400 plans and others were idle at its start. On a server of millions of listings, a frame of 50 plans takes 20 ms, so more cores made no search quicker.
A thread that had split a frame also slept until its helpers had finished.

| Option | Verdict |
|---|---|
| Fixed pieces of 40 plans, with a thread woken for each | Not built. A plan costs 10 to 2,000 µs by the server's size, and a wake-up with cold caches about 300. |
| The same by time, with the first thread waiting for the rest | Not built. The wait is one more sleep and wake-up, and the scale simulator cannot run it. |
| A thread helps older frames before it opens its own | Dropped on paper. One slow plan then holds up a newer frame while threads are idle. |
| **Pieces of up to 8 plans or 1 ms. The last thread to leave replies. One is woken for 1.5 ms of work, or 8 ms on a full machine** | Chosen. Small frames wake no more threads than before. |

The time left is judged by CPU time, since on shared cores the clock would make every frame look long. The lane's usual time for a plan counts as 64 plans of the frame's own, because its first meet cold caches.

| Measured | Before | After |
|---|---|---|
| Simulated: 3 servers of 16 cores, a plan of 400 µs, p50 / p99 ms at 1,000 searches a second | 13 / 37 | 17 / 47 |
| The same at 5,000 | 99 / 188 | 30 / 123 |
| The same at 15,000 | 137 / 220 | 47 / 84 |
| Real: 3 servers of 20,000 listings and two threads, on three shared cores at 5,000 a second. The search threads' µs for a search, in three spells of 12 s | 83; 86; 80 | 84; 86; 88 |
| The same, a whole server's µs over 85 s | 60 | 61 |

Each is one run. At 1,000 a second the servers also took 18% more CPU in the second run, which a slow spell may explain. No real server with many cores was measured.
Flat out, two runs each gave 28 and 34 µs before and 46 and 39 after. Those had warmed up for different times on busy cores, which is why the rate was then fixed.

A lone plan still runs on one thread, however many bases it reads.
