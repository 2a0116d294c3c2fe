# A few dozen aliases ran the coordinators out of memory, for good

Status: fixed
Kind: crash or hang

**Found by** a reviewer of the design.

**How it showed.** Aliases were added to eight indexes with long word lists. The coordinators exited with a `map.log` of 500 MB, and again at each start.

**Cause.** Each change carries whole definitions. The log was cut by count, resent copies were logged too, and a start held the whole file several times over.

**Fix.** The log is also cut at 16 MiB. Entries and the queue before them are bounded by size, an outdated order is logged without its contents, and a large one gets longer before it is resent. A start maps a large file, decodes its entries one at a time, and rewrites it record by record.

**Test.** `LargeDefinitionsTest`. A cluster that 2e4dda70 had left with logs of 479 MiB was green after 40 s, with logs of 7 MiB.

**Wrong guesses.** Bounding entries at the leader was not enough, since a router also joined waiting commands into one request.

**Cost.** More checkpoints while large definitions change. No format changes.
