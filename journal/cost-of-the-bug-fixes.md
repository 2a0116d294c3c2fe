# What the bug fixes after 2e4dda70 cost

## At a fixed rate

`2e4dda70` and `72f56fff` took turns, the older first, three times each on a 32-core AMD EPYC machine that ran nothing else. Each run had a new cluster of six servers:

```sh
bin/evenkeel bench --listings 60000 --seed 5103 --cluster-dir cluster --rehearse 2 --warm-up 12 \
  --seconds 12 --rate 2000 --sample 50 --workload job,write-heavy
```

| Measure | `2e4dda70` | `72f56fff` |
|---|---|---|
| Load, listings/s | 4,781; 5,153; 4,944 | 5,003; 4,874; 5,160 |
| `job`: p99 ms | 9.5; 9.5; 9.0 | 8.9; 9.2; 9.7 |
| `job`: write p99 ms | 23; 17; 23 | 32; 22; 42 |
| `job`: CPU per search, µs | 1,467; 1,608; 1,635 | 1,672; 1,691; 1,630 |
| `write-heavy`: p99 ms | 65.6; 60.8; 64.3 | 58.7; 24.5; 54.3 |
| `write-heavy`: write p99 ms | 238; 249; 166 | 197; 239; 286 |
| `write-heavy`: CPU per search, µs | 3,404; 3,501; 3,337 | 3,583; 3,568; 3,619 |
| First 4 s: searches shed | 690; 631; 744 | 895; 930; 737 |
| First 4 s: p99 ms | 438; 375; 413 | 602; 491; 426 |

Every measured step held the rate, with no wrong, stale or partial answer in 96,214 searches a run, of which about 395 were checked exactly.

By the medians, the newer build took 4% more CPU per search in `job`, and 5% more under heavy writes, where the ranges do not overlap.
In its first 4 s it shed 30% more searches, and its p99 was 19% higher. Its search p99 under heavy writes was lower in every run.

The median write p99 of `job` rose from 23 to 32 ms, though a step has only about 70 writes. Under heavy writes it was level. Each batch now [syncs twice](bugs/k8-rare-losses.md), which a slower disk would show more.

Earlier comparisons found 3% to 5% more CPU under heavy writes at `6c3f1868`, and 3%, 10% and an unexplained 39% at `e9693adb`.

The rate was fixed, so this does not compare peaks. Nor does it cover restarts, scrolls or searches of several steps, which now do more work.

## The peak and the load

`2e4dda70` and `5aa338d8` took turns in the same way under `bin/compare`. Each run loaded 1M listings into 12 new servers, restarted them on 12 cores, warmed up, and looked for the peak of `job` in steps of 15 s.
There was no time for 2.4M. The peaks were 17,538, 25,677 and 27,758 searches a second for `2e4dda70`, and 17,429 three times for `5aa338d8`. Their loads took 12,140, 18,898 and 19,387 listings a second against 14,977, 17,370 and 17,940.

The median peak fell by 32%, and the load's rate by 8%. These are all the steps, in order. One that cannot hold ends early.

| Run | Searches/s offered: p99 ms |
|---|---|
| `2e4dda70`, 1, on a busy host | 22,000: 207 after 1 s; 18,861: 154 after 2 s; 16,171: 84; **17,464: 58** |
| `5aa338d8`, 1 | 22,000: 346 after 11 s; 20,370: 210 at once; **17,464: 65**; 18,861: 271 after 6 s |
| `2e4dda70`, 2 | 22,000: 48; **25,661: 54**; 29,931: 161 after 1 s; 27,714: 126 after 7 s |
| `5aa338d8`, 2 | 22,000: 433 after 9 s; 20,370: 183 at once; **17,464: 45**; 18,861: 386 after 6 s |
| `2e4dda70`, 3 | 22,000: 52; 25,661: 81; 29,931: 138 after 1 s; **27,714: 85** |
| `5aa338d8`, 3 | 22,000: 427 after 11 s; 20,370: 223 at once; **17,464: 51**; 18,861: 210 after 6 s |

Flat out the newer build is only 5% slower, and it broke at nearly the same moments in all three runs. That suggests a stall that recurs, more than a higher cost for each search.
If so, a step longer than 15 s could fail at a lower rate. The cause was [found later](chance-risers.md). Its p99 just after a restart was also higher in every round.
