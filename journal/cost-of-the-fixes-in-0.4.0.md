# What the fixes in 0.4.0 cost

Several fixes touch the path of every search or write: a search's memory account, the dating of requests, one walker of
sources in indexing, synced folds, and dictionaries. We timed them together, as `be0724e9` (0.3.0) against `34372c4d`, on 300,000 listings.
Searches seemed to cost a few percent more CPU, and the median write took about 1 ms longer. Loading and p99 showed no loss.

Then we timed [the main job](#the-main-job) at `1c68b011`, which also has [timed edits](timed-edits.md). Its median peak is that of 0.3.0, and its write p99 is 1.8 times as long.
Later commits were not timed.

## On 300,000 listings

### Method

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

### Results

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

### What may be concluded

- At the fixed rate, the router's CPU and the writes' p50 are higher in every run with the fixes than in any run without.
  The whole cluster's CPU per search is within the range of 0.3.0.
- The flat-out loss counts by the rule, but it is less sure. Two runs with the fixes stopped a round earlier, and in the
  third round their commit's median is within the range of 0.3.0. However, the one that had four rounds ended slowest of all.
- The loads of one commit differ by up to 13%, so a smaller cost of loading could be hidden.

### What may not

- The runs do not say which fix costs what. Three runs a side are few, and with this many measures some fall outside the range by chance.
- The flat-out rate is not the [peak](../docs/performance.md), which is held for 60 s with eight times the listings.
  It is not the limit of the CPU either, since only 7.0 to 7.4 of the 12 cores were busy.
- A run lasts about two minutes, so it says little about folds under long writing. Heavy writes, failures, TLS and large clusters were not timed.

## The main job

### Method

`be0724e9` (0.3.0) and `1c68b011` took turns, 0.3.0 first, three times each, on a virtual machine of 32 AMD EPYC cores that ran nothing else.
Each checkout loaded 2.4M listings once, into three servers and a router, on the same ext4 disk. A run restarts that cluster on 12 cores and searches it for 10 s as soon as it is green.
It then warms up on every core, and finds the highest rate of the `job` mix that holds for 60 s on the 12, beside 240 writes a second. Each run keeps the writes of those before it.

```sh
compare="bin/compare evenkeel=24000 --dir data --seed 1006"
$compare --quick-load --load-only   # once in each checkout
$compare --keep --rounds 1 --first 10 --warm-up 21 -- --warm-up 6 --rehearse 2 --sample 200 --guess 25000
```

Once the first 10 s were checked, each run also sent the words that showed [the bug in rare words' weights](bugs/rare-words-weigh-too-little.md):

```sh
curl -H 'Content-Type: application/json' 127.0.0.1:9200/bench/_search -d '{"size": 2, "_source": ["title"],
  "query": {"multi_match": {"query": "junior truck stibratet", "fields": ["title^3", "description"]}}}'
```

`bin/compare` is the same in both commits, and their `bench` sends and times the same work. Only the exact check differs: for a word in under 1,000 listings, 0.3.0 allows a score 35%, and `1c68b011` 10%.

### Results

Every run is listed, in order. A difference counts only if the median of `1c68b011` is outside the range of 0.3.0.

| Measure | 0.3.0 | `1c68b011` | Median, if outside the range |
|---|---|---|---|
| Seconds that the cores waited for the host, in all | 34; 24; 0.8 | 5.5; 1.3; 2.0 | |
| **After the restart** | | | |
| Seconds to green | 42; 36; 32 | 46; 36; 36 | |
| Correct, of 120,193 searches in the next 10 s | All; all; all | All; all; all | |
| Their p99, ms | 1,069; 1,295; 1,257 | 861; 1,397; 645 | 32% less |
| Write p99 under 1 s | No; no; yes | No; no; yes | |
| **At the peak** | | | |
| Correct searches/s | 23,138; 23,138; 25,021 | 21,449; 23,138; 25,021 | |
| Search p50, ms | 26.8; 23.7; 32.2 | 22.6; 26.5; 32.5 | |
| Search p99, ms | 94.5; 56.0; 86.1 | 54.8; 70.2; 76.9 | |
| Seconds of the 60 with a p99 over 100 ms | 4; 1; 7 | 0; 2; 2 | |
| Write p99, ms | 79; 67; 81 | 131; 143; 148 | 1.8 times as long |
| CPU per search, µs | 358; 343; 359 | 381; 361; 356 | 1% more |
| Of that, the router | 76; 72; 75 | 78; 74; 76 | |
| Of that, each server | 93; 90; 94 | 100; 95; 93 | 2% more |
| Memory of all nodes, MiB with mapped files | 26,481; 26,531; 26,698 | 26,078; 26,751; 27,237 | 1% more |
| Files, MiB | 26,099; 26,346; 26,493 | 26,833; 27,058; 27,553 | 3% more |
| **Answers, after the restart and in the search for the peak** | | | |
| Searches, in millions | 2.92; 3.09; 2.38 | 2.07; 2.94; 3.16 | |
| Checked exactly | 600; 600; 400 | 400; 600; 400 | |
| Wrong, stale or partial | 0; 0; 0 | 0; 0; 0 | |

These are all the steps, each with its search p99 in ms. A step that cannot hold gives up early, and all that did so had slow searches and no other fault.

| Run | First step | Second | Third |
|---|---|---|---|
| 0.3.0, first | 25,000 broke in 1 s, 235 | 21,433 held, 77 | 23,148 held, 94 |
| `1c68b011`, first | 25,000 broke in 14 s, 166 | 21,433 held, 55 | 23,148 broke in 8 s, 235 |
| 0.3.0, second | 25,000 broke in 7 s, 165 | 21,433 held, 67 | 23,148 held, 56 |
| `1c68b011`, second | 25,000 broke in 1 s, 242 | 21,433 held, 74 | 23,148 held, 70 |
| 0.3.0, third | 25,000 held, 86 | 29,160 broke in 1 s, 224 | 27,000 broke in 22 s, 123 |
| `1c68b011`, third | 25,000 held, 77 | 29,160 broke in 1 s, 189 | 27,000 broke in 50 s, 109 |

On all 32 cores, 0.3.0 loaded 11,265 listings a second with 1,210 µs of CPU each, and `1c68b011` 13,432 with 1,075 µs.
In all six runs, the listing with `stibratet` in its title came first with a score of 15.37, which is that of exact BM25. The next had 9.97.

### What may be concluded

- No change of the peak is shown. The medians are equal, though the lowest run is one of `1c68b011`.
- Writes beside searches are slower. Their p99 is higher in every run of `1c68b011` than in any of 0.3.0, as it was [with timed edits](timed-edits.md) on fewer listings.
- The files are larger in every run, by about 3%.
- The CPU and the memory count by the rule, but barely: the median CPU is 2 µs above the range. In the last pair, at one rate, `1c68b011` used less.
- The rare word now has its right weight at the size that showed the bug. The fix was already in 0.3.0.

### What may not

- The rates are 8% apart and the same for all runs, so equal peaks could hide a difference of that size.
- The lower p99 after a restart counts by the rule, but we do not claim a gain, since the worst run of all is also one of `1c68b011`.
- The first two runs of 0.3.0 waited longest for the host, which may hide a loss. Each commit loaded only once, so the faster load is no gain either.
- The peak is not comparable with the 26,000 that 0.3.0 held [against OpenSearch](../docs/performance.md#against-opensearch-and-020), on another machine and seed. OpenSearch was not run again.
- No rate was held for more than 60 s, and the runs do not say which fix costs what.
