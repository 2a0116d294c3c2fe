# What the fixes in 0.4.0 cost

Several fixes touch the path of every search or write: a search's memory account, the dating of requests, one walker of
sources in indexing, synced folds, and dictionaries. We timed them together, as `be0724e9` (0.3.0) against `34372c4d`.
Later commits were not timed.

Searches seem to cost a few percent more CPU, and the median write takes about 1 ms longer. Loading and p99 show no loss.

## Method

The commits took turns, 0.3.0 first, three times each, on a machine of 32 cores that ran nothing else (a virtual one, AMD EPYC).
Each run starts a new cluster of three servers, a router and three coordinators on 12 cores, with the default JVM options.
It loads 300,000 listings and searches them with the `job` mix, first flat out and then at 10,000 a second, beside 240 writes a second.
`bench` has the same source in both commits. Each checkout was built with `bin/evenkeel --version`, and a run is:

```sh
export EVENKEEL_NO_BUILD=1
rm -rf cluster flat.* rate.*
bench="taskset -c 16-31 bin/evenkeel bench --listings 300000 --seed 1020 --cluster-dir cluster --writes-per-second 240 --rehearse 3 --sample 50"
taskset -c 0-11 bin/evenkeel up --dir cluster --servers 3 >/dev/null
$bench --flat-out --warm-up 30 --json flat.json >flat.log 2>&1
$bench --skip-load --rate 10000 --warm-up 9 --seconds 25 --json rate.json >rate.log 2>&1
bin/evenkeel down --dir cluster
rm -rf cluster
grep -o 'warm-up for.*correct/s' flat.log | awk '{printf "%s ", $5} END {print ""}'
for run in flat rate; do
  grep -q '^==' $run.log || tail -5 $run.log
  sed -n '/^==/,$p' $run.log | grep -v -e '^first' -e 'each second'
  jq -c '.measurements[0].result.writing.latency | del(.histogram)' $run.json
done
```

## Results

Every run is listed, in order. A difference counts only if the median with the fixes is outside the range of 0.3.0.

| Measure | 0.3.0 | With the fixes | Median, if outside the range |
|---|---|---|---|
| Load, listings/s | 8,033; 8,212; 8,783 | 8,353; 9,071; 8,025 | |
| **Flat out, the last 10 s** | | | |
| Correct searches/s | 42,917; 44,476; 42,446 | 43,778; 41,281; 39,868 | 4% fewer |
| CPU per search, µs | 167; 158; 171 | 167; 179; 180 | 7% more |
| Of that, the router | 74; 72; 76 | 73; 77; 79 | 4% more |
| Of that, each server | 30; 28; 31 | 31; 33; 33 | 10% more |
| Search p99, ms | 75.6; 78.5; 76.0 | 81.3; 73.8; 74.8 | 1.2 ms less |
| Write p50, ms | 44.4; 41.8; 47.3 | 44.5; 43.8; 45.7 | |
| Write p99, ms | 77; 73; 108 | 77; 86; 85 | |
| **At 10,000 searches/s, for 25 s** | | | |
| CPU per search, µs | 346; 322; 326 | 339; 344; 332 | |
| Of that, the router | 116; 114; 115 | 118; 121; 117 | 3% more |
| Of that, each server | 75; 68; 68 | 72; 72; 70 | |
| Search p50, ms | 3.3; 3.0; 3.2 | 3.3; 3.4; 3.4 | 0.2 ms more |
| Search p99, ms | 13.1; 10.6; 11.3 | 11.6; 12.2; 10.4 | |
| Write p50, ms | 25.7; 24.3; 25.2 | 25.8; 27.2; 26.0 | 0.8 ms more |
| Write p99, ms | 46; 41; 47 | 43; 44; 44 | |

All six runs held the fixed rate. None of the 9.7M searches had a wrong, stale or partial answer, and 1,200 were checked exactly.

A flat-out run goes on in rounds of 10 s while its rate climbs, so the runs had unequal time to warm up:

| Run | Correct searches/s in each round |
|---|---|
| 0.3.0, first | 17,017; 36,475; 44,526; 42,917 |
| With the fixes, first | 21,174; 41,129; 43,778 |
| 0.3.0, second | 18,199; 35,735; 42,741; 44,476 |
| With the fixes, second | 19,903; 38,686; 41,281 |
| 0.3.0, third | 21,733; 36,955; 40,393; 42,446 |
| With the fixes, third | 17,493; 33,954; 39,199; 39,868 |

## What may be concluded

- At the fixed rate, the router's CPU and the writes' p50 are higher in every run with the fixes than in any run without.
  The whole cluster's CPU per search is within the range of 0.3.0.
- The flat-out loss counts by the rule, but it is less sure. Two runs with the fixes stopped a round earlier, and in the
  third round their commit's median is within the range of 0.3.0. However, the one that had four rounds ended slowest of all.
- The loads of one commit differ by up to 13%, so a smaller cost of loading could be hidden.

## What may not

- The runs do not say which fix costs what. Three runs a side are few, and with this many measures some fall outside the range by chance.
- The flat-out rate is not the [peak](../docs/performance.md), which is held for 60 s with eight times the listings.
  It is not the limit of the CPU either, since only 7.0 to 7.4 of the 12 cores were busy.
- A run lasts about two minutes, so it says little about folds under long writing. Heavy writes, failures, TLS and large clusters were not timed.
