# Hedging on and off

Every search waits for every server, so one server's short stall is everyone's tail. A server that is
silent for about 105 ms is covered in any case. The question was whether to ask its neighbours sooner,
at 25 ms, at the price of doing some work twice.

## The test

Four servers and 8,000 listings, on four cores of a shared, busy machine. Two routers of the same
cluster differed only in `-Devenkeel.hedgePercent`, 5 and 0, and were used in turn. `bench --rate 500
--warm-up 6 --seconds 12` sent the job mix. One server was stopped with SIGSTOP for 80 ms in every
second, which is too short for it to be taken as silent.

| | p99 with hedging, ms | Without, ms | Owners hedged in 9,108 searches |
|---|---|---|---|
| Healthy, one run each | 37.7 | 24.3 | 10 |
| Stalls, run 1 | 42.9 | 77.4 | 249 |
| Stalls, run 2 | 47.8 | 82.4 | 218 |
| Stalls, run 3 | 51.7 | 81.5 | 252 |

Every answer was complete, and none of the 800 that each run checked exactly was wrong.

## What it shows

Without hedging, p99 is the length of the stall. With it, p99 falls by about 40%, for under 1% more
requests to servers. The cost in CPU could not be told from the noise. Hedging stays on.

It did not lower the worst search much: 84 to 90 ms against 96 to 113. We did not find out why. A cover
may itself be sent to the stalled server, and hits are confirmed by a separate read with its own delay.

The healthy run was slower with hedging. Ten hedges can hardly explain that, and the machine's load
changed from minute to minute, but there was only the one run.

## A first try that measured nothing

The first eight runs had p99 between 1.5 and 3.6 s, with stalls or without. `bench` had no warm-up and
shared one core with other work, so it was timing its own start.

This is one slow server among four. The design's worry, that some server among 2,000 is always slow,
was not measured here.

## One detector and one policy

On 48 machines the median server answered in 15 ms and the last in 101, with a third of the cores idle. Only 14 of 149 overdue requests a second were hedged. Servers, relays and reads each had their own rules, and eleven words for a peer's state.

Now `FailureDetector` gives one of five states, and the pure `HedgePolicy` decides for all three. Early hedges are paid for by the servers' spare CPU, which each reply states.

Each figure is p50 / p99 in ms, of one run of the scale simulator with `--traced` and seed 1: 48 servers of two cores in three trios each, six routers, 960 writes a second, and steps of 3 s. A third of a p99 is noise.

| | 2,000 a second | 20,000 |
|---|---|---|
| Before | 32 / 65 | 53 / 157 |
| The policy, with the rota | 28 / 50 | 42 / 132 |
| And [the forecast](routing-by-forecast.md) | 29 / 50 | 44 / 113 |
| And passing over a congested relay | **28 / 49** | **43 / 117** |
| All but early hedges | 30 / 54 | 46 / 106 |
| All but the quick spare and passing over | 28 / 50 | 45 / 146 |
| All, with seed 2 | 31 / 67 | 54 / 249 |
| Seed 2, without passing over | 31 / 72 | 54 / 272 |
| A new seed, 1003: before | 32 / 79 | 51 / 118 |
| The same, with everything on this page | 29 / 62 | 46 / 93 |

So early hedges gain about 5 ms at light load, and nothing that shows under load. Only a quarter to a third of them win, since most stalls last 4 ms.
**What is left of the tail is the routers.** Six of four cores are 60% busy at 20,000 a second, so a slow spell saturates one, and its own clients wait whoever has its duty. `travel` is then the largest part of the tail.

| Other change | Gain by itself |
|---|---|
| Without relays, the gap between frames follows the busy part of all a server's threads, and not of one | Three servers of three cores at 16,000 a second: 39 / 63 to 25 / 42, for the same CPU. No change at the peak. |
| In an overload, a frame is full at 50 ms of work | All searches in hand had gathered in one frame, and servers idled while it went round. `LoadTest`'s worst second at five times the peak rose from 3,499 answers to 4,811. |
| The stride is the median range's, and stops growing at about 100 searches a frame | One router in a slow spell had put all on every fourth tick. With the median and a second network thread, `batching` in the tail fell from 29 ms to 15. |

### What was not kept

| Idea | Result |
|---|---|
| Routers send to their root at once | On 12 routers, 34 / 66 became 32 / 66 at 2,000 a second, but 52 / 118 became 53 / 145 at 20,000, with four times the frames. It is off: `evenkeel.rootGapMillis=2.5` turns it on. |
| A spare that listens to every reply | Not built. In a model of 2,004 servers, p99 is 111 with a spare that is asked after 40 ms, 92 after 15, and 88 with one that listens. So the spare is asked sooner, and the relays' traffic is not doubled. |
| Spare CPU makes a hedge cheaper | Savings then bought 26 times as much, and set off storms: 92 / 420 at 12,000 a second, against 55 / 153 with no early hedges. Spare CPU now has an account that keeps nothing past 0.1 s. |
| Slack from the search threads alone | They look idle on a machine that other threads fill. |
| A slow relay is passed over for owing a request | Its askers split, and it was mostly waiting for a server. |
| A spare for any stuck frame | Fifty routers in an overload answered 21 searches of a possible 712. Nothing is now asked twice of a relay that answers pings while the servers are saturated. |

At 2,000 servers the roots limit the rate: each sends 166 requests a tick. `evenkeel.rangeServers` trades that against the relays' merging, and has not been tried.

## Hedging a large frame later, which is off

On 48 machines, from 8,000 searches a second, only 10 to 25% of hedges won. A late server was mostly working through its queue, and each hedge gave about six neighbours a further request.
With `evenkeel.hedgeFrames=6`, an overdue request waits for six times its frame's work before it is hedged, unless its server is suspect. By the servers' capacities, that is about 5 ms at 2,000 a second, and 24 at 14,000.

The scale simulator was set to resemble that run, with a dearer search at a lower rate. Each figure is p99 in ms over 5 s.

```sh
bin/scale-sim --traced --servers 48 --per-machine 1 --cores 2 --routers 8 --router-cores 8 --listings 1000 --writes 0 \
  --cost SEARCH=130 --cost HTTP_SEARCH=60 --cost FRAME=500 --cost SLOW_MACHINE_TIMES=1.8 --cost NEXT_SLOWEST_TIMES=1.5 \
  --cost SPELL=300000 --cost SPELL_GAP=6000000 --cost SPELL_TIMES=2.2 --searches 2000,6500 --seconds 1,2,5
```

| Seed | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| **The default** | 97 | 173 | 117 | 118 |
| The hedge waits: `hedgeFrames=6` | 92 | 168 | 104 | 115 |
| No early hedges: `spareHedgePercent=0` | 91 | 158 | 109 | 103 |
| That, and overdue after 20 ms and three medians | 99 | 113 | 105 | 111 |
| Overdue later, by six times the work | 94 | 159 | 104 | 109 |
| A cover may go to any shorter queue: `coverSoonerPercent=100` | 103 | 170 | | |
| One range, so that its relay sees every queue | 119 | 131 | | |

The gain in p99 is small, and within one run's noise. But hedges fall from 123 a second to 56, while those that win fall only from 17 to 15. Relays send 7% fewer requests, and servers use 2% less CPU.
With the usual traced costs at 2,000 a second, p99 was 54 and 59 ms before, and 54 and 60 after.

Having no early hedges does as well here, but gives them up at light load, where a third of them win. Being overdue later also put off pings, and `StutteringTest` then failed by one cover.

**The machines did not bear it out, so the default stands.** These are p99 in ms of single runs, in this order. The hosts drifted so much that the default alone ranged from 167 to 330. `hedgeFrames=6` itself was not run there.

| On 48 machines | 8,000 a second | 14,000 |
|---|--:|--:|
| The default | 97 | 167 |
| No early hedges | | 135 |
| One range | | 211 |
| No early hedges, and overdue after 20 ms and three medians | | 297 |
| Overdue later, by six times the work | 133 | 166 to 190 |
| The default, straight after | 83 | 330 |

**What is left is the queue of a server in a slow spell.** In the simulator, of the requests that servers held for over 40 ms, two thirds were an owner's own, mostly sent while its forecast queue was under 30 ms.
Three in ten were covers from other ranges, whose relays cannot see that queue. A server that refused such covers at once [gained nothing](groups-of-slow-servers.md).
