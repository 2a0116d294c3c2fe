# One search could run every server out of heap

Status: fixed
Kind: crash or hang

Found by a tester of crashes. `terms` (100) over `terms` (100) over `cardinality`, on 90,000 small listings, ended all three servers in 3 s. So did a facet on
keywords of 4 kB, and 10,000 hits with 16 such sort keys.

## Cause

Servers limited a search's buckets and CPU time, but not its bytes. A router charged 32 bytes for a bucket, whatever it held.

## Fix

- `AnswerWriter` weighs each answer as it grows, and a server's large answers share an `AnswerRoom`.
- `Scratch.hold` counts sort values and the distinct numbers of a facet. Past 2 MiB a search takes one of the two turns for large searches.
- A router or relay has a room for the replies that it has yet to merge, since they grow with the number of servers. If one does not fit, its whole frame is refused.
- A request pays for its merged answer before that is unpacked. Equal searches share a reply, but each unpacks its own.

Three places held more than they needed: `include`, `exclude` and `missing` copied every key of a field, so did the keywords that a server's largest segment lacks,
and `cardinality` kept every hash until its end. They keep numbers, or only the smallest hashes.

Netty's buffers for replies that are still arriving are not counted. That was not tried with hundreds of servers.

## Tests

`SmallHeapIT.searchesWithHugeAnswersAreRefusedByName` and `LargeRepliesTest`.

## Cost

A few additions for each hit and bucket. An answer of 16 to about 60 MiB a server, which used to succeed when it ran alone, is refused; a larger heap raises the limit.
Up to 15 costly searches that share a frame with a huge one can get a 429.
