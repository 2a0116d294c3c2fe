# Confirming hits cheaply

Hits are no longer confirmed: see [covers and versions](covers-and-versions.md). The cache and its excerpts remain.

## The problem

Every hit is read from the record store before it is shown. In a profile of three servers under
searches, the reading threads took about 240 µs per search. A server's whole search is meant to cost
60 to 200 µs, so at a dozen servers the fetch would be a large part of the bill. Most of it was
RocksDB's `get`, and waking the network thread.

## Options

1. **A cache on each server.** It saves the disk read, but not the 30 KB per search on the wire, and
   it costs memory on every server. Not built.
2. **A small key per listing with its version**, and a cache on the router. That is still a RocksDB
   read per hit, and one more write per listing. Not built.
3. **A cache on the router, confirmed from memory.** Chosen (396d065). Each group keeps 4,096 slots
   with the position of the last edit of any id in the slot. The router sends the position at which
   it last confirmed its copy. If the slot is not later, the member says so under its lease, on the
   network thread. A collision costs one ordinary read.

The round trip stays, so the promise is the same as without a cache. A cached id needs no disk, so it
goes to any member that is being sent a message anyway. Other ids go to the leader, so that a listing
is in one server's page cache and not in three.

## Result

Six servers, 60,000 listings, `bench --rate 400 --workload unrepeated`, on five shared cores with a
load average over 100. CPU per search, summed over processes; one run each.

| | Servers' reading threads | Servers' network threads | Router's network threads |
|---|---|---|---|
| `-Devenkeel.listingCacheBytes=0` | 873 µs | 1,063 µs | 512 µs |
| 256 MiB | 158 µs | 1,043 µs | 467 µs |

With the `job` workload the reading threads took 853 µs against 186 µs. At this low rate nearly every
message wakes a thread, which is why all figures are higher than in the first profile.

This is the best case: the whole corpus fits the cache. With millions of listings the gain depends on
how skewed the hits are, and we have not measured it apart. We expected the network threads to gain
from smaller and fewer messages, and they hardly did.

## Caching only what a page shows (7df8710)

At 2.4M listings the cache held 73,000 whole listings and missed about half the time. Each miss put 3.3 KB
into the router's old generation, and each hit was scanned again to cut out the six fields shown. Together that
was a sixth of the router's CPU.

A cache ten times as large, tried first to see what there was to gain, cut the reading threads from 55 to 35 ms
a second per server. To get that without the memory, the read now carries the search's `_source` filter, the
server cuts the listing, and the router caches the cut. An edited hit is read again whole, to be matched.

| 12 servers, flat out, one run each on a busy machine | Router µs per search | Reading threads, µs per search and server |
|---|---|---|
| Whole listings (85885c4) | 461, 445 | 24 |
| Excerpts | 395 | 17 |

The second row also has other changes to the router, and a cache that was still filling.

Not built: letting the owner vouch for its hits in its answer, to skip the second round trip. A frame has
hundreds of hits, so some miss on nearly every server and the messages would be sent anyway.

## Three mistakes found afterwards

- **A short page was returned as complete** (fixed in f6ce1ca). The 3 s allowed for refilling a page ran from the
  start of the search. A first round that took 5 s under a partition and fell short got no second, and since no hit
  was stale, nobody was named. `verify` saw 146 hits of 150.
- **An edit could be shown on a later page than its new version earns**, because earlier pages' hits were thrown away
  before the check. Found by reading, and fixed in the same commit.
- **Each cached excerpt held its client's filter, unweighed** (fixed in f3e4ae7). A thousand searches with distinct
  1 MiB filters would have filled a router's heap. Entries now hold a number.
