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
