# What one request may cost (ed1aaa4)

## The problem

The release bounded request bodies, and nothing that a request makes. Each of these took nodes down:

| Request | What grew |
|---|---|
| Four searches of 120 wildcards like `*a??????????` | 2 MiB of automaton for each pattern, on every server |
| An `_msearch` of 1,000 pages of 6 MB | Every page, kept until the last had come |
| `filter_path` with `**.` 2,000 times | Sets of sublists, hashed again for each field |
| 75 clients that never read a large page | Responses in direct memory, for ever |
| One client that pipelines refused requests | Errors, since reading stopped only for *unanswered* requests |

A limit for each would have left the next case open. So there are four general bounds.

## One claim on memory, from the first byte to the last

A request's claim on the memory budget now also covers its running search, its listings and its response, and ends when the
client has taken the response. A response is rendered into pieces of 16 KiB, each charged before it is allocated, and a piece is
written only while the socket has room. Handed a whole response, the TLS handler would encrypt all of it at once.

`_msearch` runs its searches from inside the rendering. So it needs no limits of its own: it stops when its response does.

The response to a write is counted but never refused, because a 429 tells the client that nothing was applied.

| Option | |
|---|---|
| Stream responses, chunked | The least memory, but an error after the first piece cannot be reported, and a slow client would hold its listings instead. Not built. |
| **Render whole, within the budget** | A large page needs twice its size for a moment. |

**A wrong guess:** that charging a page once it had been read was enough. The tests passed with 75 and 400 pages at once. Then
75 clients each pipelined 64 pages of 2,000 against a heap of 128 MiB, and the router died of the hits of searches that were still
running. A search is now charged for its hits and buckets before it starts.

## Every wait for a client has a deadline

The times are in [Limits](../docs/limits.md#connections). A connection keeps a stopwatch for each kind of wait and reads them every
3 s, so a request costs no timer. Clients that do not read can still fill the budget, so their 30 s become 3 s once it is half full.

Turning reads off does not bound a connection: one read of 64 KiB holds 3,000 requests, and Netty's decoder reads on by itself when it has
produced nothing. So the decoder is paused between requests. With a heap of 128 MiB and TLS, 100 connections that pipelined without a
password were all closed after 30 s, and ordinary searches beside them took 12 to 29 ms after the first.

## Rendering has a time limit, and takes turns

All but small responses are rendered on virtual threads, which yield every millisecond and give up after 60 s or when the client leaves.
`filter_path` is now a set of positions in one list of steps, so a field costs at most 1,024 comparisons.

## Automata are weighed

| Pattern | KiB | To build, ms |
|---|--:|--:|
| `nurs*` | 4 | 0.6 |
| `*urs*e` | 14 | 2 |
| `*a??????` | 136 | 20 |
| `*a??????????` | 2,160 | 80 |
| `*a????????????` | 8,636 | 295 |
| A prefix of 500 bytes | 66 | 0.8 |
| Two edits of 5, 10 and 100 letters | 46, 111, 1,740 | 1.4, 4, 29 |

Neither a pattern's length nor the count of clauses predicts this, so the router builds each automaton and a search may have 8 MiB.
Time follows size, so that is under half a second. Such a search leaves the I/O thread before it builds the first.

Matching wildcards term by term would need no automata. It was not built: it gives up skipping through the dictionary, and would
leave fuzzy terms, prefixes and regular expressions to be bounded some other way.

## Replies that came faster than they could be held

`SmallHeapIT` passed until servers answered faster. Then 75 pages of 500 listings of 20 KB ended a router in one run, and all three
servers in another. A server's heap dump had 62 MB in reads that took turns, each gathering its 4 MiB reply at once. The router's limit counted
only what had arrived, so it refused a read after asking for all of it, and it did not count listings taken from its cache.

| Option | Outcome |
|---|---|
| Drop replies when a connection's queue is long | Not built. Heartbeats share the connection, and each drop spends the retry budget. |
| A window of messages for each server | Not built. It bounds nothing across 2,000 servers. |
| Start a read only while the bytes that reads expect fit, count cached listings, and cap what a server has gathered | Chosen. No node ended with listings of 20 KB or 500 KB, on heaps of 160 and 512 MiB. |

What a read expects is an average of recent listings, so a sudden run of large ones still rests on the two caps.
