# Several indexes

With one index, changing a synonym meant deleting it and loading it again, while searches gave part of it as if it were all. Aliases and
`_reindex` need a second index, and the map, the store, placement and the search index each assumed one.

## Placement: one machinery or one for each index

| Design | For | Against |
|---|---|---|
| Counts, census, gate and move driver for each index | Indexes cannot affect each other | Every report and census multiplies. A group has one generation, so indexes would take turns at moves. Not built. |
| One machinery, with each word's hash salted by its index | No change at all to the rule | The 5,000 commonest words would be the largest index's, and a small one would carry no promise. |
| The same, with the index's *word space* in the key's top 7 bits (chosen) | An index's words sort together, so its 5,000 are a slice of the list, and deleting it is one sweep | The list holds all indexes' words, so a census costs their sum. Only the total over all indexes is levelled as such. |

The space is stored in the definition, not derived from the id, because two ids could share one. It is drawn at random from the free ones, so a
new index seldom meets the means of one just deleted. An index of 0.1.0 has space 0.

Sharing leaked twice, and both showed only on a running cluster.

- Servers forget a deleted index's words at different moments, and the balance report showed that as a ratio. It now leaves out a space that some server lacks.
- To level a new small index, leaders read and analysed the listings of a large one beside it. The same word has the same low bits in every space, so
  those listings also passed the planner's filter. That was 45% of a server's CPU samples while 2,108 listings were copied beside 42,160. Looking only in the
  indexes with hot words took a warm copy from 7.1 and 8.8 s to 4.2 and 5.3 s, on a machine whose load also fell.

The gate of the time also let a second index's first load through: 60 of 567 healthy looks were over 1.3x, up to 1.96x, a few of them from the
first leak. With that mended and the gate replaced by claims, the same workload had 0 of 199 while no server was harmed. Under every kind of fault (seed 1803, commit
`57c20f2`) it had 99 of 537, for up to 5.9 s. Nearly all began as health returned, after a copy had been loaded while a server was away. The ratio then stood still for
seconds, so moves were not starting. The cause was not traced.

## The store

A group's marks had an index id, whose change discarded all listings. They now have a counter for each index, and an index that leaves the list is
discarded, so deleting one needs no new kind of entry. One counter for the whole group would have kept the tombstones' keys, but a new
index's `_seq_no` would not start at 0, which OpenSearch's tests expect.

Keeping format 1 by reading old entries in a new way was rejected. Members stop at different positions, so one would have discarded an index
under the old rule while another kept it under the new, and the scrub compares them byte for byte. The migration rewrites logs, states and
tombstone keys, and no listing.

The coordinators' log needed nothing: an optional value has the same bytes as a list of none or one. `CreateIndex` keeps its old meaning, since an old
log holds copies of it that were refused, and must be refused again.

## Aliases

They stay in each index's definition, and a change is a compare-and-set on the mapping versions of all indexes. So routers check names, and the map
package still reads no JSON.

A router that is behind must not use an alias's old meaning. Asking the coordinators on each request would put Raft in every search's path. Instead
a change raises the mapping version of every index that has or had the alias, and servers' replies give the router away. Searches and writes with
a source had that check already. Deletes, gets, and updates that end without a write needed it added.

## Search indexes

Each index has its own thread, backlog and folder. One shared indexer would have let a bulk into one overflow the backlog of all. A search asks
only for its own index's position, so creating or rebuilding one refuses no search of another. An entry with nothing for an index does not wake its thread.

A frame names one index, which adds a number to each frame and nothing to a search. Three idle servers with their coordinators took 0.095 and
0.100 cores with one index, and 0.106 with 16.

## Reindex

It is a third kind of write by query. New York City's job postings of 2026 were loaded once (2,108) and twenty times (42,160), beside each other, into three servers with three
copies and into one OpenSearch 3.5 node with one. Three alternating rounds ran at commit `e99eb0a`, on 28 shared cores under a load of 43 to 91, so times are rough.
The first round is on cold processes.

| Operation | Listings | Evenkeel, s | OpenSearch, s | Evenkeel's CPU, s | OpenSearch's CPU, s |
|---|---|---|---|---|---|
| `_reindex` | 2,108 | 8.5, 4.2, 5.3 | 1.2, 1.2, 1.3 | 50, 21, 20 | 1.3, 1.7, 1.4 |
| | 42,160 | 22.5, 17.2, 25.4 | 22.4, 18.0, 24.1 | 114, 96, 99 | 25, 22, 28 |
| `_update_by_query` | 2,108 | 1.1, 0.9, 1.2 | 1.3, 1.2, 1.3 | 8.6, 3.4, 3.6 | 1.8, 1.2, 1.4 |
| | 42,160 | 15.0, 11.1, 17.7 | 29.2, 20.1, 25.7 | 85, 67, 76 | 32, 24, 30 |

A small copy is four times slower than OpenSearch's, and than an update of the same listings. The difference is a first load's wait for balance:
three quarters of its listings waited. A `_bulk` into a new index pays it too.

Splitting each batch among four threads, so that the router analyses while servers write, gained nothing: 32.0 and 24.7 s against 25.0 and 29.0 for the large
copy. The router has a tenth of the CPU. It was dropped.

## The procedures, as tried

| Procedure | Result |
|---|---|
| Upgrade of a 0.1.0 folder with 2,424 real listings and tombstones | Exports before and after are equal, and a deleted external version still bars an older one. |
| Copy and switch, under counts in a loop | Every count was whole. |
| Copy while 225 writes and deletes went to both indexes | The copy equals the writer's record. |
| Export, a wrong delete, restore beside the index, switch | Exports before and after are equal. The export's alias would have come to stand for both indexes, so `load` now leaves out one that is in use. |
