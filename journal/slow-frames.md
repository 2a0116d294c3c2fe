# What holds up a slow frame

**Problem.** Twelve servers on twelve cores answered over 10,000 searches a second, but p99 passed 100 ms at 5,000 to 7,000, and some steps had 600 ms at a median of 45.
The suspects were the waits for edits (`Trailing`, `Clearance`), word counts, folds, the collector and the compiler. Nothing could tell them apart.

**Method.** A server now splits the time of each frame by cause, and logs the slow ones (`FrameTimes`, `SlowFrames`). Beside that we read every thread's CPU and its wait for a core
from `/proc/PID/task/*/schedstat`. The cluster had 2.4M listings and 240 writes a second, on a machine that ran nothing else, with the kernel of 40 µs.
Two builds took turns, three times. Each restarted, warmed up for about a minute on all cores, and ran four steps of 12 s.

## The cause

| Mean ms of a frame that took 40 ms or more | Map | Edits | Queue | Searching | Collector | **Waiting for a core** |
|---|--:|--:|--:|--:|--:|--:|
| `941154e0`, three runs | 0 | 2 to 3 | 7 to 9 | 11 to 12 | 2 to 3 | **44 to 49** |

**A wrong guess: the waits for edits.** They are 3% of a slow frame. The stalls are spells in which the machine is full, and these fill it:

| Cores, at 10,000 searches a second | `941154e0` | `108f86c9` |
|---|---|---|
| Servers' search threads | 6.3; 6.8; 7.0 | 5.5; 6.6; 5.1 |
| Their waiting for a core, in threads | 20; 16; 17 | 7; 21; 5 |
| Servers' compilers, two minutes after the start | 1.0; 0.4; 0.4 | 0.7; 1.2; 0.9 |
| Servers' reading of hits | 0.8; 0.8; 0.9 | 0.8; 0.7; 0.7 |
| Servers' collectors | 0.28; 0.25; 0.21 | 0.04; 0.05; 0.04 |
| The router | 1.0; 1.1; 1.1 | 1.3; 1.1; 1.3 |

Once the machine is full, each server starts up to eight search threads, and Linux gives each thread an equal part. So 96 search threads leave the router's few a small part, frames take turns
and all finish late, and requests wait unread in the router's sockets, where admission cannot see them.

## Changes

| Change | What it gains |
|---|---|
| A server's heap is fixed at 768 MiB, with a third for the young generation. `HeapTrim` had shrunk it until the collector marked all the time. | The collectors' row above, and a fifth as many pauses. It costs up to 0.5 GiB of resident memory. |
| The router's pause between passes over its sockets is at most 2 ms, not 8 | With the first, at 5,000 a second: p50 from 35, 20, 23 ms to 18, 12, 13, and p99 from 166, 52, 61 to 59, 35, 42. At 7,500: p99 from 1,107, 603, 582 to 244, 101, 96. It costs the router a sixth more CPU. |
| `up` and `start` give each server its part of the machine's cores for searching | By itself, with a later kernel, at 11,000 a second: p99 from 116, 145, 2,662 ms to 50, 307, 88. At 14,000 neither held. It is within the noise, and was kept because the router's threads wait half as long for a core. |
| A hit is read with one lookup, without the row of its moves, and routers cache twice as many | Not measured apart |

The first two were timed together, and with some trimming of the router: cached hits are fetched from memory together, and a facet's buckets are chosen by count before any key is decoded. Those were about 7% of its profile.

## What failed

**Short time slices for the threads that pass messages.** Since Linux 6.12, a waking thread with a shorter slice may take the core at once. A search passes a dozen such threads, so we expected to save several milliseconds.
With 0.7 ms in place of 2.8, switched in running processes seven times, p50 was 27 to 55 ms against 25 to 44. Not built.

## What is left

- The router's profile is flat: parsing 16%, the socket's write 12%, rendering 10%, hits 10%, HTTP 5%. It takes about 100 µs a search, and the target of 50 is missed.
- At 60 writes a second, a server's write path takes minutes to reach the compiler's thresholds, so compiling goes on long after a start.
