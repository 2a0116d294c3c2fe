# What the bug fixes after 2e4dda70 cost

`2e4dda70` and `6c3f1868` took turns, the older first, three times each on a 32-core AMD EPYC machine that ran nothing else. Each run had a new cluster of six servers:

```sh
bin/evenkeel bench --listings 60000 --seed 5103 --cluster-dir cluster --rehearse 2 --warm-up 12 \
  --seconds 12 --rate 2000 --sample 50 --workload job,write-heavy
```

| Measure | `2e4dda70` | `6c3f1868` |
|---|---|---|
| Load, listings/s | 4,134; 4,760; 4,699 | 4,517; 4,638; 4,811 |
| `job`: p99 ms | 11.3; 10.5; 9.7 | 10.6; 9.8; 9.8 |
| `job`: CPU per search, µs | 1,975; 1,826; 1,883 | 1,865; 1,840; 1,883 |
| `write-heavy`: p99 ms | 71.5; 65.6; 67.6 | 59.4; 66.4; 64.1 |
| `write-heavy`: write p99 ms | 250; 183; 242 | 213; 230; 260 |
| `write-heavy`: CPU per search, µs | 4,319; 3,927; 4,029 | 4,463; 4,071; 4,240 |
| Searches shed in the first 4 s | 1,038; 747; 1,055 | 889; 1,049; 1,085 |

Every run held the rate, with no wrong, stale or partial answer in 96,214 searches, of which about 395 were checked exactly.
Under heavy writes the newer build took 3% to 5% more CPU in each pair, though the ranges overlap.

The rate was fixed, so this does not compare peaks. Nor does it cover restarts, scrolls or searches of several steps, which now do more work.
