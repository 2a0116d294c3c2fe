# The fixes and speed-ups of 0.3.0

[The changelog](../CHANGELOG.md) has what users must do, and the new features. These are the other changes since `7b49efde`, and [the bugs](bugs/README.md) have a page each.

## Lost data

- Requests take effect in the order in which they reached their routers. A slow edit or update undoes no later write, delete by query or deletion of its index, however its alias moves meanwhile. A refused write no longer creates its index again.
- A change that lay in a frozen router undoes no later change.
- A reindex overwrites no later write, and brings back no later delete.
- [An index's deletion](../docs/indexes.md#deleting-an-index) erases no write that is sent after it was answered or given up, even if servers are cut off with another router, or a proxy hides the close.
- A restore to a moment that [the cluster's disks have given up](../docs/snapshots.md#after-a-return-to-old-disks) gets a 409 unless it has `include_given_up`, since that may be a copy's. The reply then names that period, as one to `latest` does.
- The side of a forked map that is given up sets aside its catalog, every listing that differs, and each index that the cluster lacks.
- Under coordinators from a backup, a stale server no longer evicts the current members of its groups.
- Two servers of a group that were declared lost, and stopped before they learned of it, set aside every listing that differs. After a crash, their `-contested` files may also have copies that are merely old.
- A branch of the shipped log goes on only if the coordinators, or a member of every group that has kept its copy, know its newest file. So `accept-rollback` begins a new one. `latest` no longer drops writes after a stale survivor or a wrong clock, nor mixes two histories. Its reply names each period that was `given_up`.
- A copy of a running cluster no longer takes over its log. The copy's health is yellow, and its snapshots in that repository get a 409. A snapshot's first end now stands, so a copy cannot fail one that has succeeded.
- A cluster that restarts just after a copy of it began to ship keeps its log. A restore to a moment at which both ran gets a 409.
- A copy that was made with a cluster's memory no longer mixes its writes into a restore. Another cluster's restore to a moment waits up to 90 s after the source has restarted or its log has failed over, in case that was a copy.
- A returning lost server sets aside an index that the cluster has deleted meanwhile.
- Servers keep unshipped writes until the disk is within 2% of full, instead of up to 2 GiB.
- The page cache no longer hides damage from the scrub.

## Wrong answers

- After most servers had died, running routers took scores from the survivors' listings alone.
- A [scroll](../docs/api.md#scrolls) gives each listing that matched at its start, and still matches, exactly once, however it is edited. `sort` and `_score` are those of the start. A client that keeps the first scroll id gets a 400, and no longer one page for ever.
- A word outside an index's 100,000 commonest [weighs by its own count](../docs/fan-out.md#scores). The rarest weighed too little.
- A `search_after` cursor from before a new field, new synonyms or a redefinition is no longer taken for another, nor is one that has lost its last digits. A sort by [`_weights`](../docs/fan-out.md#scores) also refuses another index's.
- A moment is refused, where it was restored wrongly, if two machines' clocks disagreed about it, however long ago, if nobody left knows when a definition changed, or if another index had the name then.
- Damage to an index file cannot reach a search when memory is short. Folds then wait, and health is yellow. If writes go on, the index closes and other servers cover. `memory.high` counts as a limit.
- A server rebuilds its search index when its Java or Lucene changes.
- After a broken connection, a router asks a server nothing until it has reminded it of its writes. So a server that resumes from an old image gives it no old answer.
- A router has its relays remind such a server too.
- A held `_settings`, `_mapping` or `_redefine` gets a 429 if its alias has moved since.
- `load` reports a feed's notice wherever it lies, and asks before a hit with a higher external version replaces a different listing.
- Listings that a recovery by `2e4dda70` doubled are set aside in `*-strays.jsonl`. Health is yellow until you delete those files. `load` reports a row that an earlier release stored twice.
- The `jobs` analyzer gives plurals, such as `mechanics` and `foremen`, their singulars' terms.
- `load` reads the escapes of PostgreSQL's and MySQL's dumps, dates with weekdays and zone names, joined files and JSON lists of pages. It keeps codes such as `5.10`, and dates of other calendars, as text.
- `load` keeps a dump's text `\N`. It takes no notice, row of units or page for a listing. A change of a field's type, or an edited row without an id, no longer doubles a feed.

## Stalls and refusals

- Plain writes to a busy id get no 429 after a stall, and a slow bulk none for a delete by query that came before it.
- Writes go on within a fraction of a second when a server's process dies and its machine lives.
- A server's return no longer stalls edits for seconds. It takes its leads back after 8 s, one a second. `down` stops a machine's coordinator last.
- A restarted server joins its groups together once its index is open. Under load, health is yellow until it has [warmed up](../docs/operations.md#after-a-start), so a rolling restart waits for that.
- Servers that restart together take their groups back, and are no longer emptied first.
- Routers rehearse briefly on small indexes too.
- After every server has restarted, searches go on from the last term counts, and do not wait for new ones.
- A returning server gets its share of each word before it joins its groups, so no word is above 1.3x at its return. That needs feature level 17.
- A busy id no longer falls behind. If more of its plain edits wait in a router than fit in 384 KiB, the oldest get a `noop`.
- A leader whose entries reach no follower leaves its group, and no longer evicts them.
- Busy cores no longer stop a server's writes for 10 s. Edits and deletes free their disk, and a stopping server waits for no compaction.
- A first load no longer stalls in groups of five or more.
- A late write is superseded under a new leader too, where it got a 429.
- An edit or a delete waits at most 2.5 s for one starved search index. The other members then cover for it.
- `up` no longer waits three minutes, and then fails, for a word that nothing can level.
- A stalled upload to S3 is sent again.
- A term count that ends just as its index is deleted no longer leaves the folder behind.
- Searches no longer pause while placement reads the store for rare words that are high by chance. A trending word moves once a server has four standard deviations more of it than the mean.
- A relay with few searches no longer waits 750 ms for a frozen server, seconds after a slow spell.
- The last machine of three can declare the others' servers lost.
- `bench`'s `drift` goes on once it has emptied a server of unedited listings.
- Broken connections no longer fill the heap with half-read messages.
- A node exits with a clear message on a Java that lacks `Unsafe`'s memory access or the Vector API.
- A router that is short of CPU no longer spends much of it on the writes that it has suspended.
- `bench` no longer counts a queue in its own HTTP client as the latency of writes.

## Speed and size

[Performance](../docs/performance.md) has the figures.

- Sources are compressed with zstd and a dictionary for each index, and so are the search index's files.
- A server opens, checks and fills its index on all its cores, and sizes its heap and folds by them. Health turns yellow while it still has memory for about a twentieth more listings.
- Late servers, relays and fetches are hedged by one policy: early while servers have spare CPU, and within about 2% when they have none. Work follows each server's speed from frame to frame.
- A slow server is relieved even if one of its groups has only members with queues, and a large server's covers are priced by its listings. A router logs where its typical and slowest searches' time went.
- A cover shows an edit once its owner has [given way](giving-way.md), and no longer waits for the group's slowest index.
- In [a bulk load](a-wide-load.md), a full machine hands over its leads, a large server works on more at once, and a large cluster's routers send larger slices.
- With `coldStandby`, choosing who covers could note an outage that had not begun.
- All of a server's search threads work on its oldest frame, and it has as many as cores.
- A cover asks fewer neighbours. Large clusters can choose [trios](../docs/coordinator.md#trios), which make it cheaper still.
- A router parses only the `query` of a search whose other parts it has just seen. It reads common queries straight from their bytes, and no longer pauses long while its cache of hits fills.
- Servers reuse what a dear query matched in a base. Answers are the same.
- Leaders find the listings to move for a hot word in the index's postings.
- In a cluster of up to about 12 servers, a first load and mass deletes wait less for balance.
