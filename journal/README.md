# Journal

One page for each key decision: the problem, the options with their numbers, the choice, and the wrong
guesses. Figures here are as measured at the time; the current ones are in [docs/](../README.md#documentation).

[The bugs](bugs/README.md) have a page each: who found it, its cause, its fix and its test.

## Start here

These twenty decisions explain today's design. The sections below list every page, with the designs that were replaced.

| | Decision | Why |
|--:|---|---|
| 1 | [A listing is served where its words are least crowded](load-rule.md) | Every search waits for the server with the most matches. |
| 2 | [The group's leader places it](who-places.md) | It needs only its neighbours' counts, and sees all of its own choices. |
| 3 | [A write waits for room, which a bank lends](the-bank.md) | A bound on balance cannot rest on old reports, and a census waits for the slowest server. |
| 4 | [Listings lie in RocksDB's blob files](record-store.md) | Compaction then moves only keys. |
| 5 | [A write is acknowledged once every member has applied it](acknowledging-writes.md) | Any member can then answer for a frozen one. |
| 6 | [Two servers share one lease](leases-and-eviction.md) | Heartbeats do not grow with the number of groups. |
| 7 | [Requests are ordered by proof](order-of-arrival.md) | A router cannot tell whether a client has given up, and an estimate lost writes. |
| 8 | [A group splits where it stands](splitting-groups.md) | A copy of the whole is a copy of each half, so the protocol gains no step. |
| 9 | [The map spreads through watchers](map-spread.md) | In a fixed tree, a dead parent hides the news of its own death. |
| 10 | [Two histories of the map are never merged](forked-maps.md) | Each fix of the merge left another loss. |
| 11 | [The router makes a plan that needs nothing from a server](self-contained-plans.md), from [its own counts of terms](rare-terms.md) | A search is parsed once, and no score depends on where a listing is. |
| 12 | [The kernel is the index](kernel-as-index.md) | A server's CPU for each search decides the cluster's size. |
| 13 | [A search reads one base and one delta](one-base-and-one-delta.md) | Each further segment had a fixed cost. |
| 14 | [An edit takes effect at an announced moment](timed-edits.md) | No search goes back in time, and any member answers without asking another. |
| 15 | [An overdue request races a second attempt](lateness.md) | One rule serves for a frozen server, a slow one and a lost message. |
| 16 | [Servers give routers credit](admission-by-credit.md) | Routers' own limits added up to far more than the servers could answer. |
| 17 | [Routers relay, on one tick](routers-as-relays.md) | Servers that relayed set the whole cluster's peak. |
| 18 | [A scroll pins a view, which keeps replaced versions](pinned-views.md) | It is exact and outlasts failures, and costs only what is edited meanwhile. |
| 19 | [One feature level in the map](rolling-upgrades.md) | Upgrades roll, and no field is lost on its way through an old node. |
| 20 | [The protocols run under a seeded simulator](fault-simulator.md) | Reasoning had been their only check. |

## Placement and moves

- [The load rule](load-rule.md)
- [Who places a listing](who-places.md)
- [How counts, means and the word list stay current](word-counts.md)
- [When to move a listing](when-to-move.md), and [not for words that are high by chance](chance-risers.md)
- [Finding the listings to move in the postings](moves-from-postings.md), and what gives way
- [Making writes wait for balance](waiting-for-balance.md), and [the one rule](one-rule-for-waiting.md) that replaced it
- [Claims on each server's room](claims-on-room.md), which replaced that, and what a move costs
- [Ending the collapse of writes](ending-the-collapse-of-writes.md), and [refusing only those that do not fit](write-queues.md)
- [A bank in place of the census](the-bank.md), and [pacing a first load](pacing-a-first-load.md)
- [Orders that must not follow the groups](order-of-ties.md)
- [Placement's runs at the first release](placement-runs-0.1.md), and [at the second](placement-runs.md)
- [What balance buys](what-balance-buys.md)
- [The promise in a first load, and while a server fills](bulk-load-and-filling.md)
- [Making fills and rebuilds cheap, and making them wait](yielding.md)
- [Copies first, one budget, and ownerless tombstones](rebuilding.md)
- [A returning server is levelled before it serves](readmission.md)
- [Which servers count in the balance](who-counts.md)
- [A word is excused only with proof](excuses-need-proof.md)

## Writes and failures

- [What a dictionary may keep, and how it is deleted](shedding-dictionaries.md)
- [Laying out the record store](record-store.md)
- [Storing each id's dates, and headers for moves](stamps.md)
- [A write that is held up gives way, and one that races need not](held-up-writes.md)
- [A late write is superseded, and nobody guesses whether its client is gone](order-of-arrival.md)
- [A deletion needs every group, and gives way to any later write](deleting-an-index.md)
- [A request is bound to its name's meanings, and changes keep their order](names-and-changes.md)
- [Two histories of the map are never merged](forked-maps.md)
- [`latest` is a place in the log](latest-is-a-place.md)
- [What we had assumed of RocksDB](rocksdb-assumptions.md)
- [Noticing damage, and the scrub](damage-and-scrub.md)
- [Five faults that stay, and a check of the changed tests](assumptions.md)
- [One id that many routers write](busy-ids.md)
- [Racing updates stand in line](lines-for-an-id.md)
- [Compressing sources](source-compression.md)
- [Knowing that a process has died](exit-notices.md)
- [What a write costs](write-cost.md)
- [What a steady write costs the store and the index](steady-write-cost.md)
- [The messages of a steady write](steady-write-messages.md)
- [When a write is acknowledged](acknowledging-writes.md)
- [Leases, and evicting without storms](leases-and-eviction.md)
- [Reading an id whose write is in flight](reading-writes-in-flight.md)
- [Rejoining the coordinators with an old or empty disk](coordinator-rejoin.md)
- [Splitting groups](splitting-groups.md)
- [Getting the map to 2,000 servers](map-spread.md)
- [Control work that grew with routers, probes and indexes](asking-every-server.md)
- [Routers that have missed a change to the index](trailing-routers.md)
- [The leader alone decides whether a write is outdated](outdated-writes.md)
- [What a write by query may rest on](exact-writes-by-query.md)
- [The fault simulator](fault-simulator.md)
- [Checking the promises from outside](verification.md)
- [What checks each promise](what-checks-what.md)
- [Noticing that all of a group's disks went back in time](noticing-rollbacks.md)
- [A returning server keeps a checkpoint](returning-servers-keep-a-checkpoint.md)

## Searches

- [A search's working memory, and searches that prove costly](working-memory.md)
- [Plans that need nothing from the server](self-contained-plans.md)
- [Counting every term](rare-terms.md)
- [Making the kernel the index](kernel-as-index.md), and [the kernel as a cache](search-kernel.md) before it
- [One base and one delta](one-base-and-one-delta.md)
- [The Vector API in the kernel](vector-api.md)
- [Packed plans and best-first ranking](best-first.md)
- [What a cold search waits for](cache-misses.md), and [what only a real server shows](a-real-server.md)
- [Finding phrases](phrases.md)
- [Facets, places and ranges in the kernel](columns.md)
- [Reading mapped memory](reading-mapped-memory.md)
- [Lucene over the base](lucene-over-the-base.md)
- [Weighing cached filters and plans](weighing-caches.md)
- [The queries that cost more than in OpenSearch](costly-queries.md)
- [Two indexes, or one with a mask](serving-and-standby.md)
- [Confirming hits cheaply](confirming-hits.md)
- [Covers, and showing the version that was searched](covers-and-versions.md)
- [Owners give way to their covers](giving-way.md)
- [Hiding an edit that is already indexed](hiding-edits.md)
- [Chasing writes from member to member](chasing-writes.md)
- [Timed edits on 48 machines](timed-edits-on-48-machines.md)
- [Finding wrong answers, and the `jobs` analyzer](matching-opensearch.md)
- [Highlighting](highlighting.md)
- [Nested objects](nested-objects.md)
- [Vectors: a scan, not a graph](vectors.md)
- [Job boards' features, and preliminary searches](job-boards.md)
- [Collapsing, and hits inside aggregations](collapsing-and-inner-hits.md)
- [One view for a search of several steps](one-view.md)
- [What a search costs a server outside the kernel](a-server-outside-the-kernel.md)
- [A router under stress](router-under-stress.md), and [its one budget for memory](one-memory-budget.md)
- [Plans and answers as bytes](packed-answers.md)
- [One rule for lateness](lateness.md)
- [Routing round slow machines](routing-round-slow-machines.md)
- [Pacing frames](frame-pacing.md)
- [Asking each server for few hits](few-hits-per-server.md)
- [Hedging on and off](hedging.md)
- [Servers that are alive but cannot keep up](slow-servers.md)
- [A slow server serves less](shedding-listings.md)
- [Admission by credit from the servers](admission-by-credit.md), and [a limit for each router](overload.md) before it
- [Routers as relays, on one tick](routers-as-relays.md), and [servers as relays](relays.md) before it
- [Uneven machines](uneven-machines.md), and [routing by forecast](routing-by-forecast.md)
- [Trios](trios.md)
- [Groups of slow servers, and what a cover costs](groups-of-slow-servers.md)
- [All threads on the oldest frame](oldest-frame-first.md)
- [Keeping what a query comes to in a base](known-matches.md)
- [Several bases, and what is left in the kernel](several-bases.md)
- [Servers keep the hits that they have read](hits-kept-by-servers.md)
- [Reading only a search's query](reading-only-the-query.md), and [reading it from bytes](router-cpu-from-bytes.md), with what a router and a relay cost
- [Scripts](scripts.md)
- [The later features, on real adverts](features-on-real-adverts.md)
- [Points in time, slices, lookups and fuzzy completions](points-in-time-and-lookups.md)
- [A longer tick for starved machines](a-longer-tick.md)
- [Choosing duties quickly](choosing-duties-quickly.md)

## Indexing

- [One reading of a source's keys](source-keys.md)
- [Short memory](short-memory.md)
- [Changing a definition in place](redefinition.md)
- [Analysing a listing](analysing-listings.md), and [changing a built-in analyzer](analysis-versions.md)
- [Folding](folding.md), and [the cost of indexing in Lucene](indexing-cost.md) before it
- [Lean bases, large servers and cheaper loads](lean-bases.md)
- [Paging out standby, and folds through the disk](paging-out-standby.md)
- [What a load costs](cost-of-a-load.md)
- [A load of many large servers](a-wide-load.md)
- [An unreadable definition is a schema without fields](unreadable-definitions.md)

## Measuring

- [What the fixes in 0.4.0 cost](cost-of-the-fixes-in-0.4.0.md)
- [Checking the order of requests from outside](checking-order.md), and [tests that had been loosened](loosened-tests.md)
- [The benchmark's corpus and method](benchmark-method.md)
- [Earlier timings](earlier-timings.md)
- [What the benchmark is made of](bench-corpus.md)
- [Repeats, slow machines and events in `bench`](uneven-bench.md)
- [Measurements at the first release](performance-0.1.md)
- [The first version](first-version.md)
- [Climbing to 2,000 servers](climbing-to-2000.md)
- [The run on 2,000 servers](two-thousand-servers.md)
- [Twelve and forty-eight machines](forty-eight-machines.md)
- [Forty-eight machines again](forty-eight-machines-again.md)
- [Forty-eight machines, with hedges from slack](forty-eight-machines-hedged.md)
- [Four hundred million listings](four-hundred-million.md)
- [The run at full size](the-run-at-full-size.md), with timed edits and the three failures
- [Limits on machines](limits-on-machines.md): 20M listings on three servers, and balance on 36
- [288 servers and 50 routers](two-hundred-and-eighty-eight-servers.md), [again](two-hundred-and-eighty-eight-servers-again.md), [a third time](two-hundred-and-eighty-eight-servers-a-third-time.md), and [the run for rate](the-run-for-rate.md)
- [The run for width](the-run-for-width.md): 2,000 servers
- [A forecast for 2,000 servers](forecast.md)
- [A simulator that charges for control](scale-simulator.md)
- [Fitting the simulator to 48 machines](fitting-the-simulator.md)
- [How many machines](how-many-machines.md)
- [What the bug fixes after 2e4dda70 cost](cost-of-the-bug-fixes.md)
- [All of the testers' cases](the-testers-cases.md)
- [The final checks of 0.4.0](final-checks-of-0.4.0.md)

## Plumbing and tools

- [What went with feature level 16](level-eighteen.md)
- [One derived codec for every message](message-codec.md)
- [Connections in a large cluster](connections.md)
- [The router's HTTP front end](http-front-end.md)
- [What one request may cost](request-costs.md)
- [What holds up a slow frame](slow-frames.md)
- [A router's CPU, and its first seconds](router-cpu.md)
- [Finding the slow server and the slow search](vitals.md)
- [Running tests side by side](tests-side-by-side.md)
- [One meaning for each name](names.md)
- [Where the manual disagreed with itself](where-the-manual-disagreed.md), and [what misled a first reader](following-the-manual.md)
- [The fixes and speed-ups of 0.3.0](changes-in-0.3.0.md)
- [JVM options](jvm-options.md)
- [A server's memory](server-memory.md)
- [Restarting, and the first 30 seconds](restarting.md)
- [Showing that a search index agrees with the record store](index-agreement.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Starting and stopping nodes](starting-nodes.md)
- [A scope is enforced round the plan](scoped-users.md)
- [One command founds and restarts, with a ticket](founding-tickets.md)
- [Three modules](modules.md)
- [Loading files](loading-files.md), and [XML feeds and workbooks](feeds-and-workbooks.md)
- [What a feed means](what-a-feed-means.md), and [reading tables](reading-tables.md): dialects, cells and templates
- [Snapshots, and restoring to a moment](snapshots.md)
- [What was defined at a moment](timeline.md)
- [Carrying a log on after a restore in place](sequels.md)
- [Branches of the shipped log](log-timelines.md)
- [Changing keys on a running cluster, and stopping a server](rotation-and-stopping.md)
- [Several indexes, aliases and reindexing](several-indexes.md)
- [Tasks and scrolls behind stateless routers](long-operations.md)
- [Scrolls under writes](scrolls-under-writes.md)
- [Exact scrolls, on pinned views](pinned-views.md)
- [How a cursor by score names its weights](score-cursors.md)
- [What a bulk costs a router](cost-of-a-bulk.md)
