# The router's HTTP front end

A router must serve thousands of small searches a second, and take 100 MiB bulks on the same port
without running out of memory or losing their order. All figures here are from a shared, busy
machine. They explain choices and are not results.

## Two kinds of handler

Searches are parsed on the connection's I/O thread and rendered [off it](router-cpu.md#threads), and stored listings are
spliced into the response as bytes. `pretty` and `filter_path` are a second pass over the finished
JSON, so the first pass never parses a listing. Everything else blocks a virtual thread.

A write has many steps that wait: create the index, read for an update, commit new fields, write,
retry on a conflict, refresh. As chained futures that is hard to read and to keep in order. It was
not built that way, so there is no measured comparison. A write waits for three fsyncs, which hides
two changes of thread.

## Bounding memory

Netty's aggregator bounds one body, not all of them, and its decompressor works on the I/O thread.
So bodies are collected here, against one budget of a quarter of the heap.

- Bytes are charged as they arrive. Charging the declared length would let idle connections hold the
  whole budget by sending only headers.
- A compressed body is inflated twice, first only to count. Eight bombs of 1 GiB each were refused
  within a second, and nothing was stored.
- A bulk is written in slices of 4 MiB, so its word lists and messages never all exist at once.

We then attacked a router with a 512 MiB heap. Bulks of 100 MiB, plain, chunked and gzipped, and
twelve of 30 MiB at once, all ended in a 200 or a 429. Two guesses were wrong:

1. *The budget covers what a request holds.* An update kept its parsed tree while it waited for the
   stored listing. A 720 KB body of empty objects is a tree of about 20 MB, and 100 of them killed
   the router. An update is now parsed again when it is used, and the same attack gets 100 answers.
2. *A refused request frees its bytes soon enough.* Three bulks of 240,000 deletes, of which two
   would have fitted, were all refused: they reached the limit within microseconds of each other. A
   refusal now frees the claim at once, and items are charged by the thousand.

Responses and connections are in [What one request may cost](request-costs.md).

## A router's map can be behind

A client may create the index through one router and search through the next a millisecond later.
Asking the coordinators on every request would put them in the path of every search. So a router
trusts its map when it has the index, and asks the coordinators before it says that there is none.

The opposite case could lose a write. After a delete and a new create, a router and a leader that
were both behind could acknowledge a write into the deleted index. This was found by reasoning, not
by a test. A change of the index now waits until every running server has the new map.

Killing two coordinators and then every server left the health green, since the map could no longer
change. Routers now ask the coordinators once a second, and say yellow at best without them.

## Delete by query

OpenSearch scrolls over a snapshot and deletes with the versions in it. Evenkeel has no snapshot
across servers, but each hit is already read from the record store and matched again. So it pages by
id, and deletes on condition of that version. Searching again from the top until nothing is left
would be simpler, but a listing that keeps conflicting would make it loop for ever.

## Counting OpenSearch's REST tests

The first run counted 172 passes, and some were not. Files named `TODO.txt` parsed as tests with no
steps. A test that expects a 400 passed when the 400 was for an unsupported feature. Tests that turn
refreshes off won or lost a race. With those ruled out, the same code passed 155. The run also showed
that a search over no index answered 200 without being parsed, whatever it asked for.
