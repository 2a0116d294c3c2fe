# Shedding searches

At twice its peak, a cluster should answer quick 429s, keep 80% of its peak, and recover at once. A
fixed limit on waiting searches cannot do that. If it is low, a harmless pause is shed. If it is high,
every search waits behind a full queue.

All runs had four servers and 8,000 or 20,000 listings, on three or four cores of a shared machine
whose load changed from minute to minute. Read them as shapes.

## The first rule, and how it failed

The first rule (b9d06d3) followed CoDel. It let 4,096 searches queue, and cut the limit to 100 ms of
work once the queue's *least* length over half a second was above that. It passed its unit test, in
which the cluster finishes five searches every millisecond.

A real cluster was offered 8,000 searches/s and finished about 7,500. It shed only 8%, in fits. Latency
climbed to the client's timeout of 10 s within 13 s, and 3,167 searches got no reply in time. Reading
the code gave three causes, which were fixed together and not measured apart:

1. Answers come a frame at a time, so even a standing queue is short for a moment.
2. A search stopped counting when the router's loop had finished it. Those waiting for the HTTP thread
   to write them were invisible.
3. One window without a refusal restored the high limit, and the queue filled again.

## The rule now

Since 7485adc the queue is judged by its mean length, a search counts until the HTTP thread takes it,
and the high limit returns only after two seconds without a refusal.

| Offered, per second | Correct answers per second, three runs | Their p50, ms | Their p99, ms |
|---|---|---|---|
| As many as 128 clients can send | 4,386, 7,348, 6,392 | 15 to 25 | 40 to 78 |
| 11,000 | 8,610, 10,447, 9,705 | 77 to 94 | 249 to 322 |
| 15,000 | 7,327, 8,349, 7,974 | 142 to 161 | 268 to 349 |

The rest were 429s, and nothing timed out. At 15,000, twice the best rate seen with p99 under 100 ms,
the cluster kept all of that rate. It kept about 80% of what it did at 11,000. The time to a 429 was
not measured on its own.

For recovery, a second client added 9,000 searches/s to a steady 2,000 for eight seconds. The steady
client's p99 was about 300 ms meanwhile, and 123 ms with no 429 in the second after. One second later it
was 26 ms, as before.

## What surprised us

Throughput rose under overload. A longer queue makes larger frames, and a search cost 310 to 420 µs of
CPU in all at 11,000 a second, against about 630 with 128 clients. So `--flat-out` understates what a
small cluster can do, and holding frames back a little may pay. That was not tried.

## What is left

- The limit is per router and counts searches, not their cost. A flood of costly searches sheds cheap
  ones too.
- Searches that normally take over 100 ms, with more than 200 at once, look like a standing queue.
- Refusing is not free. The router still reads and answers each request, on the same cores.

## A backlog is not an overload

Half a second of standing queue was too eager. On 12 machines at 70% of the peak, 572 of 372,000 searches got a
429 in the seconds after a server was killed or frozen, though none took over 480 ms and the backlog was draining.
A queue must now stand for 2.5 s. A real overload is still cut within a second, because its queue passes 500 ms of work.

## Deadlines, and a test that can show overload (854f65d, 94536f5)

Searches with `timeout=50ms` never made a long queue, because they left it by timing out, so nothing was shed and all timed out. Servers ran their
frames regardless. Frames now carry deadlines, and while many searches time out, one is let in only if the queue ahead of it fits in 60% of its timeout.
Cheap and costly searches are counted apart.

In `LoadTest`, every second after the first answers over 90% of the peak at two and five times the peak, with that timeout and without. With it, p99 is under 40 ms.

The test first showed 40% of the peak in the seconds after a fivefold jump. Four frames of 512 from each router stood on every server for most of a second, pings waited
behind them, and work was moved away from servers that were only busy. Three frames of 256, and cutting the limit as soon as a burst fills the queue, gave 77%. The rest
was the test's own fault. It counted searches by when they began, and its servers answered pings only after every queued frame, which real ones do not.

## Costly searches beside cheap ones

Six real servers on eight cores of an overloaded machine answered 1,000 cheap searches a second. Then 300 clients began to send wildcards that took most of a second on each server.
No cheap search was refused. Their p99 went from 26 to 69 ms a second to 54 to 108, after 258 ms in the first two seconds. One run, with the separate admission and the
lower priority together.

The same runs showed over a thousand searches with no reply in 10 s after each restart. We suspected the statistics, and then the fan-out. It was the listening socket: it shared a
thread with busy connections, and 1,900 new ones were accepted at about 30 a second. It now has its own (9871fce).
