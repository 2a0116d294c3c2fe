# The run for rate

**The questions, written before the run.** On 288 servers of two cores and 200,000 listings, with 50 routers:

1. Does the load go through, now that the causes of [the last collapse](two-hundred-and-eighty-eight-servers-a-third-time.md) are fixed?
2. What rate holds with p99 under 100 ms beside 5,760 writes a second? The target is 30,000.
3. Do herding at 40,000 writes a second, drift, and the loss of 20 servers keep the promises, and what do they cost searches?

One machine holds twelve such servers. The simulator can only guess what a search costs on these machines, and has no compiler, disk or collector.

| The simulator's forecast, with uneven machines, 36 µs a search and no writes | p50 / p99 ms |
|---|---|
| 2,000 a second | 35 / 70 |
| 10,000 | 56 / 113 |
| 16,000 | 63 / 103 |
| 30,000 | About 25,000 are answered, at a p50 of 450 |

So the simulator shows no collapse, but **does not pass the target**, and we expect to miss it. We run for the size of the gap, and for the three failures.
Beforehand, nine servers and five routers on a crowded machine went through the load, 8,000 searches a second, herding and drift, with no wrong answer.

**The answers.** The load goes through, and searches no longer collapse. **No rate held:** p99 was 115 ms even at 500 a second, and write p99 was seconds. No answer that was checked was wrong.

## Method

Commit `a21fff72`, which still had [the prefetch instruction](cache-misses.md#prefetching). `bin/scale` with `per_machine=2 listings=200000 words=400 flat=0 brief=0 seed=4202`, and TLS.
There were 144 virtual machines of 4 cores for the servers, 50 of 3 for the routers, nine clients and three coordinators. Each row is one run. A write's latency is its bulk's, of 64 writes or more.

The 57.6M listings loaded in 507 s, or 113,600 a second, with 3,654 moves. One reading of balance, which missed a server, was 1.309x just after a green status.
It came early in the load, when the listings grew by several percent a second, and its word had 43 on one server against a mean of 32.86. Servers count at their own moments, and the report waits up to 5 s for them.
A mean 0.7% higher allows 43, so a server that counted a fraction of a second after the others would explain it. The logs cannot confirm that.

| Searches a second, beside 5,760 writes | Answered | p99 ms | Write p99 s | A server's cores |
|---|--:|--:|--:|--:|
| 500 | All | 115 | 2.7 | 0.38 |
| 2,000 | All | 130 | 0.6 | 0.47 |
| 4,000 | All | 244 | 3.8 | 0.67 |
| 6,000, and again at the end | All | 469, 175 | 5.3, 3.7 | 0.77, 0.64 |
| 10,000 | All | 375 | 7.3 | 0.96 |
| 14,000 | All | 565 | 9.8 | 1.14 |
| 18,000 | 16,624 | 993 | 9.7 | 1.19 |
| 22,000 | 16,659 | 1,147 | 8.0 | 1.12 |
| 30,000 | 13,847 | 760 | 8.7 | 1.04 |

| Failure | Searches; writes a second | 429s | p99 ms | Write p99 s | Worst tracked word |
|---|---|--:|--:|--:|--:|
| Drift for 170 s, which moved 1.25M listings | 6,000; 20,000 | 42 | 563 | 2.3 | 1.04x |
| Herding for 30 s | 4,000; 40,000 | 546 | 1,549 | 32 | 1.04x |
| 20 servers of one zone destroyed within 19 s | 6,000; 5,760 | 0 | 503 | 12.6 | 1.05x |

Every group had three copies within 230 s of the first loss, grace included. Audits of five words in the real indexes gave 1.04x and 1.05x. The trending word, too rare to be tracked, was at **2.16x**, with a mean of 116.

Of 4.4M searches, `bench` found none wrong, stale or partial. Two of three `verify` clients checked drift and herding, and every promise held. We gave the machines back before the third, and the three beside the loss,
had closed their records, so **those four were not checked**.

## What to look at next

| Finding | Evidence |
|---|---|
| Relays send 200 frames a second, not 100 | The routers' logs. Probably roots disagree about the rota, so their frames cannot join. |
| Some writes take seconds | It was [one busy id](busy-ids.md) |
| At low rates, slow frames wait 42 to 66 ms for edits | Probably covers that await clearance |
| The last relay sets the median | At 6,000 a second, 60 ms against the median relay's 25 |

[The causes of those in searches](a-longer-tick.md#what-the-runs-logs-showed) were found later.
