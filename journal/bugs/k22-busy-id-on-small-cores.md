# Writes to one busy id get 429s on starved cores

Status: fixed
Kind: other

**Found by** [runs on 288 servers](../busy-ids.md).

**Tried.** Six servers with 20,000 listings and five routers, all with heaps of 256 MiB, shared one busy core. For 20 s, 24 clients wrote one id through three routers, and six more sent bulks that had it.

**Result.** In one run, 91 of 173 single writes got a 429, and so did items in 19 of 39 bulks. The slowest took 7.1 s. No outcome was unknown, and nobody was evicted.

**Cause.** The writes were [late](../../docs/replication.md#late-writes): a request that came over 0.25 s after them had written the id, or 10 ms if their router had stalled. That refusal keeps a write from undoing a later one. A starved router cannot tell a client that waits from one whose close a proxy hides.

**First fix.** Three kinds of refusal were needless, and are gone.

- A slow attempt made [its request look later than it was](later-write-is-refused-as-earlier.md).
- Requests that shared a part all counted as held up if one did. Each is now judged by when it came.
- They went in the order in which the router's threads had got to them. They now go in the order in which they came.

Three clusters of three servers and three routers then took turns on four busy cores, for six rounds of 7 s each.

| | Single writes with a 429 | In each round |
|---|---|---|
| `2e4dda70` | 213 of 1,849 | 0 to 29% |
| Before | 250 of 1,571 | 4 to 28% |
| After | 107 of 1,741 | 0 to 17% |

**Fix.** A write that a later request had really passed was still refused. It is now [superseded](../order-of-arrival.md), and gets a 200.

**Test.** `BusyIdTest.aWriteThatIsOnlySlowIsAcknowledgedThoughAnotherOvertakesIt` and `requestsThatWaitTogetherInOneRouterGoInTheOrderInWhichTheyCame`, and `SupersededWritesTest.fourWritesASecondToOneIdAreNotRefusedAfterAStall`.

**Cost.** Such a reply repeats a `_version`.
