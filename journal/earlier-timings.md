# Earlier timings

These figures are from builds before 0.3.0, but for [the last section](#an-earlier-build-of-030). [Performance](../docs/performance.md) has the current ones.

The figure that counts is complete, correct searches a second with p99 under 100 ms, while writes go on.
With 2.4M listings on 12 cores, Evenkeel is [at the edge at 18,000](#large-servers-against-small-ones). All figures here are from before the present hedging. Runs vary, so the tables list every one, in order.

The goals are for 2.4M listings. OpenSearch was last measured beside it at `030a920f`, in steps of 15 s, which overstate what a cluster sustains.

| Measure | Goal | State |
|---|---|---|
| Searches a second, on 2.4M listings and 12 cores | 30,000 | [Missed](#against-opensearch) |
| Against OpenSearch with 3 shards | 100x | [Missed](#against-opensearch) |
| Bulk load, three copies | 2x OpenSearch | [Missed](#against-opensearch), with both loading at once |
| The first seconds after a restart | Half the peak, p99 under 100 ms | The rate is met, and p99 is [missed](#against-opensearch) |
| A server's resident size | 2 GiB | [Missed](#against-opensearch) |
| A server's whole CPU per search, at 30,000/s | 33 µs | Not measured at that rate; [missed](#against-opensearch) at the cluster's peak |
| Searches that never repeat, against the everyday mix | 1.3x | Not measured in a cluster; see [the kernel](../docs/kernel.md#cost) |
| A server's CPU for 20 writes/s; idle | 10%; 1.5% | [Missed](#writes) |

These runs did not measure a cover's first cost, an hour at 70% of the peak, the seconds after a load, or one server's restart.
An earlier build (`journal/benchmark-method.md`) has figures for the last two.

## Large servers against small ones

Clusters of 3 and of 12 servers took turns on 12 cores of an idle 32-core AMD EPYC machine, with 2.4M listings and 240 writes a second. Each was loaded once on all cores, and restarted for each run.

```sh
taskset -c 0-11 bin/evenkeel up --dir cluster
taskset -c 16-31 bin/evenkeel bench --listings 2400000 --seed 7102 --skip-load --cluster-dir cluster \
  --rehearse 3 --warm-up 24 --seconds 60 --rate 18000 --sample 10
```

| Measure | 3 servers | 12 servers |
|---|---|---|
| p99 ms at 18,000 searches/s | 99; 263; 105 | 1,977; 5,362; 1,339, with 429s in two runs |
| CPU per search, µs | 491; 559; 526 | 661; 758; 643 |
| Of that, each server | 129; 147; 138 | 45; 52; 44 |
| Of that, the router | 102; 115; 108 | 115; 129; 109 |
| Seconds from restarting every node to green | 42; 40; 38 | 74; 59; 53 |
| Load, listings/s; its CPU, µs a listing | 13,871; 1,134 | 11,756; 1,730 |
| Files, GiB | 25 to 26 | 26 |
| A server's resident size, GiB | 8.0 | 2.6 to 2.7 |

No answer was wrong, stale or partial, and 191 were checked exactly.

## Against OpenSearch

Commit `030a920f`, on a 32-core AMD EPYC virtual machine that ran nothing else. There are 2.4M listings of 400 words, and 240 are written a second.
The engines took turns on 12 cores, OpenSearch first. Each run begins with a restart. A rate must hold for 15 s, and is found to within 8%.
Evenkeel has twelve servers, a router and three coordinators, with default settings, on disk.
OpenSearch 3.5 has three [tuned](../docs/bench.md#comparing-with-opensearch) nodes, and a memory file system, which favours it.

```sh
ours="evenkeel=16000 --seed 5103 --dir compare"
peer="opensearch=320 --seed 5103 --dir /dev/shm/os --port 12200 --peer ./opensearch-cluster"
bin/compare $ours --quick-load --load-only & bin/compare $peer --quick-load --load-only; wait
run="--rounds 1 --keep --first 10 --warm-up 40 -- --seconds 15 --sample 50 --warm-up 8"
for round in 1 2 3; do bin/compare $peer $run --guess 300; bin/compare $ours $run --guess 16000; done
```

| Measure | Evenkeel | OpenSearch |
|---|---|---|
| Searches/s | 18,648; 14,812; 16,007 | 260; 260; 260 |
| p50 ms | 46; 29; 37 | 11; 12; 12 |
| p99 ms | 99; 72; 93 | 75; 89; 79 |
| Write p99 ms | 85; 71; 91 | 30; 42; 32 |
| Cores busy | 10.3; 9.8; 10.1 | 5.9; 6.3; 6.4 |
| CPU per search, µs | 554; 664; 633 | 22,695; 24,285; 24,633 |
| Of that, each server | 37; 45; 43 | |
| Of that, the router | 112; 123; 119 | |
| Searches/s flat out, from clients that wait for each answer | 15,994; 14,362; 14,274 | 629; 545; 759 |
| The largest data node, MiB with mapped files | 2,906; 2,846; 2,772 | 9,992; 10,059; 10,118 |
| All nodes, MiB | 33,359; 32,607; 32,549 | 29,947; 30,129; 30,313 |
| Files, GiB | 41; 41; 41 | 20; 21; 21 |
| Seconds from restarting every node to green | 69; 41; 37 | 15; 15; 15 |
| Correct searches/s in the next 10 s | 8,021 in each run; one search got a 429 | 151; 144; 151, of 151 |
| Their p99, s | 2.5; 0.8; 1.4 | 5.7; 10.0; 8.0 |
| Load, once, both at the same time on all 32 cores, listings/s | 12,866 | 8,182 |
| Seconds that the machine's cores waited for its host | 16; 12; 14 | 50; 122; 14 |

The ratio of the median peaks is 62x, and 57x to 72x by round. OpenSearch reaches the limit on p99 with cores to spare, so the ratio is smaller by CPU per search (38x) and flat out (23x).
The host was busier in two of OpenSearch's runs. Against its median of 326 on a quieter host (`journal/benchmark-method.md`), the ratio would be 49x.
Rates are tried in fixed steps from the guess, so two runs can have the same peak.
None of the 1.7M searches that found Evenkeel's peaks had a wrong, stale or partial answer, and 200 were checked exactly.

## Against the last release

The release `7b49efde` and a build from before compression took turns on the same kind of machine, the release first. There are 1M listings, 100 writes a second, and 12 servers, a router and three coordinators on 12 cores.
Each cluster was loaded once, and restarted for each run. A step lasts 60 s, and ends early once it cannot hold.

```sh
bin/evenkeel up --dir cluster --servers 12
bin/evenkeel bench --listings 1000000 --seed 6213 --load-only && bin/evenkeel down --dir cluster
# Each run:
taskset -c 0-11 bin/evenkeel up --dir cluster
taskset -c 16-31 bin/evenkeel bench --listings 1000000 --seed 6213 --skip-load --cluster-dir cluster --cores 12 \
  --rehearse 3 --warm-up 20 --seconds 60 --rate 12000,18000,24000 --give-up --sample 50
bin/evenkeel down --dir cluster
```

| Measure | `7b49efde` | This release |
|---|---|---|
| p99 ms at 12,000 searches/s | 535; 205; 523, each ended early | 40; 29; 49 |
| At 18,000 | Ended early | 39; 49; 48 |
| At 24,000 | Ended early | 89; 60; 67 |
| Write p99 ms at 18,000; at 24,000 | | 52, 294, 53; 61, 56, 61 |
| CPU per search at 24,000, µs | | 389; 392; 401 |
| Of that, each server | | 23; 23; 24 |
| Of that, the router | | 109; 108; 110 |
| Seconds from restarting every node to green | 42; 40; 42 | 36; 41; 38 |
| Load, once, on all 32 cores, listings/s | 13,358 | 12,637 |
| Files, GiB | 19 | 19 |

The release's later steps began within seconds of its first stall, so they show only that it had not recovered.
24,000 is at the edge. With seed 6214, and that rate straight after a warm-up of 30 s, that build had a p99 of 111, 122 and 88 ms, and a later one 109, 198 and 93 ms.
None of that build's 10.4M searches in the table had a wrong, stale or partial answer, and 900 were checked exactly.

## Against the first version

The first version (`journal/first-version.md`), `81840c3a`, and `d3c64859` took turns by an earlier method (`journal/benchmark-method.md`), with seed 5101 and guesses of 130 and 16,000.
There are 400,000 listings, 40 writes a second and 4 servers on 4 cores.

| Measure | `81840c3a` | `d3c64859` |
|---|---|---|
| Searches/s | 289; 359; 160 | 18,648; 16,007; 16,007 |
| p50 ms | 11; 11; 6 | 20; 18; 16 |
| p99 ms | 96; 85; 48 | 70; 84; 40 |
| CPU per search, µs | 11,158; 8,410; 14,695 | 186; 212; 208 |
| Searches/s flat out | 718; 751; 661 | 18,091; 18,716; 19,527 |
| Wrong or stale answers | 0; 0; 0 | 0; 0; 0 |
| Partial answers, all just after a restart | 7; 0; 102 | 0; 0; 0 |
| The largest server, MiB with mapped files | 1,132; 1,025; 912 | 2,246; 2,085; 2,101 |
| Files, GiB | 5.5 | 7.5 |
| Seconds from restarting every node to green | 29; 23; 24 | 55; 35; 33 |
| Load, once, each alone on all 32 cores, listings/s | 3,562 | 9,651 |
| Seconds that the machine's cores waited for its host | 1; 1; 4 | 2; 4; 4 |

The median peak is 55x the first version's, and 26x flat out. Servers are twice as large, and restart more slowly.

## Too many searches

The release `ed300521` and the earlier commit `08dcf6fd` took turns on the same kind of machine, with `EVENKEEL_BRIEF=1`, while other measurements ran on separate cores.

Eight servers with one search thread each and 8 routers share 10 cores, with 16,000 listings, hash placement and relays forced on. Searches have 25 to 30 words and never repeat.
After 32 waiting clients have found the peak, five times that is offered through all routers for 20 s. A good answer is complete and comes within 10 s; its hits are not checked.

| Measure | `ed300521` | `08dcf6fd` |
|---|---|---|
| The peak, searches/s | 269; 279; 283 | 265; 266; 291 |
| Good answers/s in the overload | 65; 58; 63 | 267; 311; 348 |
| The same per second of the search threads' CPU, over that at the peak | 0.10; 0.07; 0.09 | 0.98; 0.98; 0.99 |
| Their median, s | 2.7; 2.6; 2.2 | 0.1; 0.1; 0.1 |
| Searches with neither an answer nor a 429 in 10 s | 4,114; 4,464; 4,356 | 0; 0; 0 |
| Seconds for which the servers stayed busy | 43; 45; 41 | 20; 20; 20 |

## Writes

Three servers of 200,000 listings shared three cores of a busy machine. Each figure is from one run, in % of a core for each server.

| Each server's writes | Measured for | CPU |
|---|---|--:|
| 20 a second, from a bulk every 100 ms | 20 minutes, with folds | 12.7% |
| 20 a second, one by one at random times | 30 s, with no large fold | 19.9% |
| None | 60 s | 1.9% |

Bulks are cheaper because their entries share syncs and messages. `bin/write-cost` measures a cluster thread by thread. See the profile and roofline (`journal/write-cost.md`).

## Other figures

See [large clusters](../docs/scale.md), [the kernel alone](../docs/kernel.md#cost), [each kind of search](../docs/search.md), [single requests](../docs/compatibility.md) and
earlier runs, with version 0.1.0 (`journal/benchmark-method.md`).

## An earlier build of 0.3.0

This is `394b00fa`, with 2.4M listings and 240 writes a second on 12 cores, and steps of 60 s.

The engines took turns, and each was loaded once. Evenkeel has three servers and a router, on disk. Version 0.2.0 has twelve servers, and OpenSearch 3.5 three [tuned](../docs/bench.md#comparing-with-opensearch) nodes.
Those two have a memory file system, which favours their loads.

```sh
bin/compare evenkeel=30000,opensearch=300,evenkeel:12@../evenkeel-0.2.0=10000 --peer ./opensearch-cluster \
  --seed 1006 --quick-load --first 10 --warm-up 21 -- --warm-up 6 --rehearse 2 --sample 20
```

The runs gave each engine its own `--dir` and a `--guess` from its last peak, and OpenSearch `--warm-up 36`.

| Measure | Evenkeel | OpenSearch | 0.2.0 |
|---|---|---|---|
| Searches/s | 23,848; 19,699; 18,953 | 325; 293; 241 | 6,306; 2,410; 1,988 |
| p99 ms | 74; 73; 52 | 100; 100; 91 | 92; 87; 87 |
| Write p99 ms | 71; 80; 78 | 46; 47; 52 | 117; 136; 138 |
| CPU per search, µs | 354; 431; 431 | 22,700; 24,370; 27,698 | 1,508; 3,937; 4,700 |
| Of that, each server | 92; 113; 114 | | 108; 288; 348 |
| Of that, the router | 75; 88; 87 | | 200; 429; 466 |
| Memory of all nodes, GiB with mapped files | 26; 26; 26 | 30; 30; 30 | 34; 35; 35 |
| Files, GiB | 25; 26; 26 | 21; 22; 22 | 41; 42; 42 |
| Seconds from starting every node to green | 42; 38; 40 | 15; 17; 16 | 76; 53; 54 |
| Searches/s offered in the next 10 s | 15,000 | 150 | 5,000 |
| Of those, correct | 14,963; 14,964; 14,964 | 145; 114; 87 | 3,244; 916; 1,266 |
| Their p99, s | 1.0; 2.4; 3.1 | 6.3; 10; 10 | 1.4; 0.9; 2.2 |
| Load on all 32 cores, listings/s | 17,342 | 11,794 | 21,168 |
| Its CPU, µs a listing | 946 | 1,592 | 1,361 |

Every engine slowed from round to round. Machines differ too: on another, a slightly earlier build held 31,297 in a single run.

None of the 10.3M searches that found Evenkeel's peaks had a wrong, stale or partial answer, and 120 were checked exactly.
In the 10 s after the first start, `bench` counted one wrong answer from Evenkeel and one from OpenSearch.
In Evenkeel's, a word that only one title has weighed 36% too little. That build lacked [the counts of rare terms](../docs/fan-out.md#scores).

The third round also measured Evenkeel with `--workload job,repeated,unrepeated`:

| Mix | Searches/s | CPU per search, µs |
|---|---|---|
| `repeated`, of which 35% are repeats | 21,464 | 383 |
| `unrepeated` | 18,446 | 436 |

### A longer hold

After the peak of 31,297, `--soak 480` offered 70% of it for eight minutes, with seed 1005. No search failed, but p99 was 171 ms, so the rate did not hold.
It was 56 ms in the median minute, and 336 ms in the worst second. Of the 50 seconds over 100 ms, nearly all were in the last two minutes, when the host took up to two cores from the machine.
