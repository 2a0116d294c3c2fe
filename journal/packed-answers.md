# Plans and answers as bytes

## The problem

A relay at 2,000 servers merges 45 answers for each search, and has 15 µs for it. It took 60 to 180: it decoded every plan and encoded it
again, made an object for every hit and a string for every facet value, and hashed those strings to add them up. Facet values were 70% of an answer's bytes.

## How a facet value gets its number

| Option | Against |
|---|---|
| One numbering for the whole cluster | A new value needs agreement before it can be counted. |
| A 64-bit hash of the value | Eight bytes, a hash table in the merge, and a second round to learn the winners' text. |
| A list of the values in each reply | Holds no state, but each frame sends and looks up its values again. With a hundred of 20,000 employers for each search, few repeat within a frame. |
| Each sender numbers its values for good, and the asker says how many it has | The asker keeps a copy for each sender. |

Only the last was built. The sender keeps nothing for each asker, so a lost or repeated reply does no harm. A copy stays as bytes, and a
value is looked up when an answer first uses it. Translating whole copies at once looked simpler, but 45 glossaries
that each fit can overflow the relay's own, which would then start afresh on every frame.

## Hits

A hit's key compares as unsigned bytes, so the merge needs no plan. It reads the first hit of each answer, and another only from an answer that has just won.

We planned to send a short reference and fetch the ids of the winners. That needs a round trip to the owner, and the
reference must outlive a fold of its index. An id of a dozen bytes is cheaper.

## Measured

`MergeBenchmark` at 8e66131, which has both merges. The benchmark's plans, and made-up answers from 45 servers with four hits each and
facets as full as they can be. Thread CPU time, the best round of three seconds, on a busy AMD EPYC.

| | Objects | Bytes |
|---|---|---|
| Reading, merging and writing one search's answers, µs | 61.9 | 10.3 |
| One answer, bytes | 411 | 161 |

The 45 answers hold about 650 buckets and 7 kB. At two cycles a byte, merely reading them would take 4 µs, so the merge is within a factor of three
of what this format allows. Sending fewer buckets is the next gain. The network is not in these figures.

Decoding a plan takes 0.5 µs with the derived codec, against 20 or more for running it, so it got no format of its own.

## The router's cache of listings

With the merge out of the way, the router's collector stood out. Its cache held about seven objects for each listing, which were promoted and then marked again and
again. It is now a ring of bytes with a table of longs (3717cd4). Six servers, 300,000 listings, async-profiler, one run each on a busy machine:

| Router, µs a search | Caffeine, at 3,000 searches/s | The ring, at 5,000 |
|---|---|---|
| Finding ten listings | 9.4 | 3.1 |
| Collector threads | 43 | 0.4 |
| The whole search loop | 65 | 32 |

The rates differ, and the second run has other changes to the router, so only the first row is the ring's alone. Neither cache was full.

Reading hits was expected to be a large part of a server's work. It was 9 to 11 µs a search on each of six servers, most of it RocksDB's `get` for the
listings that the router lacked. So no other store was built for it.
