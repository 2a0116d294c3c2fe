# A router under stress

Cheap searches should keep their p99 within 2x beside costly ones. At two and five times the peak, 90% of it should still be answered,
and all be normal 2 s later. `StressBenchmark` in the tests measures both, on a cluster that `bench` has loaded:

```sh
stress() { java @conf/jvm/all.options -cp 'target/classes:target/test-classes:target/lib/*' io.evenkeel.tools.bench.StressBenchmark "$@"; }
stress --url URL --listings 120000 costly 2000    # alone, beside 4 highlighted pages of 5,000, and beside 300 wildcard clients
stress --url URL --listings 300000 overload
stress --url URL --index jobs crowd searches.txt 32
```

## Cheap beside costly

At first, with a router and three servers sharing eight cores of a machine at a load average of 110, and 2,000 searches a second in two rounds:

| p99, ms | Alone | Beside the pages | Beside the wildcards |
|---|--:|--:|--:|
| Before f8b32d2 | 36; 25 | 207; 128 | 182; 115 |

| Cause, from profiles | Change (f8b32d2) |
|---|---|
| One read of 5,000 hits held the reads' loop for about 25 ms | It asks in rounds of 400, and its page is put together on the costly loop |
| Highlighting took two cores, and allocated so fast that the router paused 20 to 50 ms every 0.37 s, copying the pages' 60 MB of listings | Long renderings share a quarter of the cores |
| A server's costly threads are nice, but Linux lets any thread finish its slice | They have a longer slice than others, so one that wakes takes the core at once. `SCHED_IDLE` was rejected: on a busy machine such a thread could hold up a safepoint for a second. |

The three were not measured apart. Niceness also counts only within a session where Linux groups processes by session, so it does
little for nodes that share cores.

| Afterwards, with half the listings and a load average of 80 to 110 | Alone | Beside the pages | Beside the wildcards |
|---|--:|--:|--:|
| p50, ms | 7.4; 7.2 | 10.4; 8.7 | 19.9; 19.9 |
| p99, ms | 22; 19 | 112; 61 | 65; 63 |

The median beside the pages had been 27 to 34 ms. No cheap search was refused, and the pages now come at 2 a second, not 4 to 5. **The target is missed**, at 3 to 5x.
With each node held to two or four of the crowded cores and 3,000 a second, p99 was 211 to 344 ms alone and 856 to 1,344 beside the pages. It has not been
measured on an idle machine. Beside the pages, what remains is probably the collector's copying of their listings. The floor is no pause at all, by a concurrent
collector or by rendering a page as its rounds arrive; neither is in use. Beside the wildcards it is probably the servers' costly threads, which share the router's cores here.

With ZGC on the router, later and at a load average of 35, p99 was 10 and 13 ms alone, 21 and 47 beside the pages, and 63 and 80 beside the wildcards.
So on a quieter machine the wildcards cost 6x, and a concurrent collector alone does not meet the target for the pages.

## Overload

Three servers of 100,000 listings on one core and a router on eight, on an otherwise idle AMD EPYC; one run, in steps of 8 s. A step at 1.3 times
the flat-out rate answered 3,468 a second, which is taken as the peak. No search failed or was wrong.

| Offered | Answered in full, a second | Of the peak | p99, ms | Timed out | p99 in each second after, at half the peak |
|---|--:|--:|--:|--:|---|
| 2x | 4,543 | 131% | 199 | | 33, 40, 40, 45, 24 |
| 5x | 3,766 | 109% | 910 | | 23, 28, 30, 33, 19 |
| 2x, `timeout=50ms` | 3,190 | 92% | 77 | 4,006 | 33, 27, 37, 25, 54 |
| 5x, `timeout=50ms` | 2,948 | 85% | 131 | 2,871 | 26, 49, 40, 31, 48 |

The rest got a 429. The 2x step shows that the servers, once warm and with full frames, could do 4,543, and against that the other rows are 83%, 70% and 65%.
A short timeout allows only small frames, which cost more for each search. The 910 ms is probably the burst of 4,096 that a router lets in before it sheds.

## Highlighting

On 15,000 of New York City's postings, 32 clients searched with the title and the description highlighted. Three servers and a router answered 2,936 and
3,022 a second, and one OpenSearch node with one shard 1,164 and 1,664, still rising; each had the same eight cores of a busy machine, and under a minute to warm up.
On four cores of an idle one, Evenkeel answered 2,954 and 3,241.
