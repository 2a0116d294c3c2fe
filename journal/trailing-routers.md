# Routers that have missed a change to the index

For writes, [one rule at the leader](outdated-writes.md) has since replaced the second attempt's exemption, which lost data.

## The problem

A mapping change is acknowledged once the servers have it. Routers are not asked, because nobody has a list of them. `verify` cut a router off, added a field
through another, and wrote through the first. With `dynamic: false` the write was acknowledged and the field was never indexed, in
6 tries of 6. A strict mapping gave a 400, and an index that had been created again gave a 404.

## Options

None of the losers was built.

| Option | Verdict |
|---|---|
| Ask the coordinators before each request | No write or search may pass through them. |
| Servers refuse whatever was planned on an older mapping | A load that adds many fields changes the mapping every few milliseconds, and could starve other requests. |
| Refuse only after changes that a client declared | The map would have to record them, which changes the coordinators' log. A search on a dynamic field would still miss. |
| Servers report it, and the router catches up and tries once more | Chosen (`dfc7044`). |

Once is enough. The servers' reply carries every change that was acknowledged before the request began. Any later change overlaps the request, which may
be ordered before it. So a second attempt at a write is exempt from the check.

A listing that a strict mapping refuses reaches no server, so there the router asks the coordinators. A search that the old mapping cannot
parse is still a 400.

## One version on each request, tried and dropped

By `ed300521` six places dealt with a stale catalog. A review proposed one rule for all: each request names a catalog version, a server refuses it if its index
has changed since, and one wrapper plans again. That is the second option above. This time it was measured, with a switch that turned off the exemption
of second attempts at a write, and made every later mapping that a router heard of outdate a search.

Three servers and two routers shared two cores of a busy machine. One router was fed new fields, and one client used the other, for 7 s a row. Each row is a single run.

| Request | New fields a second | Extra tries a request, as built | With the one rule |
|---|---|---|---|
| A bulk of 500 | 2 | 0.29 (4 in 14) | 0.54 (7 in 13) |
| | 5 to 6 | 0.80 (12 in 15) | 2.2 (20 in 9) |
| | 7 to 8 | 0.68 (17 in 25) | 2.0 (32 in 16) |
| A search of 10 to 20 ms | 9 to 10 | 0.13 | 0.10 |
| | 14 | 0.24 | 0.23 |

No request failed. So the rule costs nothing while a try is shorter than the gap between fields. Beyond that, nothing bounds the tries: in `MovedAliasTest`, where
a change meets each of them, a write is sent until the changes stop, and not twice. Large bulks and costly searches are such tries.

Each of the six also turned out to answer a question that a server's refusal cannot:

| Check | Why it stays |
|---|---|
| `needsNewestMapping` | It is the rule itself, for writes: the version is on the request, and the leader refuses. |
| `Writer.confirmed` | It ends the refusals. Any design that cannot starve needs this bit. |
| `NewerListings` | An exempt search can meet a listing with a field that its plan took for unmapped. Only parsing it again tells whether that matters, and servers get plans, not queries. |
| `CatchUp`, `confirmRefusals` | A 404, a definition or a refused listing reaches no server that could refuse it. |
| `Indexes.reading` | A get cares only which index a name means, so new fields cost it no try. |

What did repeat was the loop. Gets, searches and the pages of scrolls and writes by query each had one, and now share `Replanning`. A bulk keeps its own, since it
plans only its open items again.

Not built: a plan could list the unmapped names and patterns that it relied on, and a server refuse it only if one of those has been mapped. That would
replace `NewerListings`, at the price of such bookkeeping in every query's parser.
