# Laying out the record store

## The problem

Every listing is stored three times, under a random key, with a value of about 3 KB. A search reads
ten of them. Loading 600,000 listings on three servers cost 111 µs per copy in RocksDB's threads, on
busy cores, when the whole budget for a listing was about 1,150 µs.

## What we tried

One process drove the real log and store with 300,000 listings in 12 groups, and then read 100,000 at
random. Figures are CPU per listing, from single runs on a machine with a load average near 110. Read
them against each other only. The rows that were not shipped differ by one RocksDB option each, and
were run from a patched `RocksSettings`.

| Layout | Write | Of which compaction | Read | On disk | Written |
|---|---|---|---|---|---|
| Values in table files, LZ4 | 105 µs | 45 µs | 28 µs | 911 MB | 5.9 GB |
| Blob files, LZ4, collection always on (a9bb356) | 86 µs | 22 µs | 20 µs | 1,055 MB | 4.1 GB |
| The same, collection off | 72 µs | 7 µs | 24 µs | 957 MB | 3.6 GB |
| The same, with a short log | 68 µs | 8 µs | 19 µs | 840 MB | 3.2 GB |
| The same, not compressed | 61 µs | 8 µs | 20 µs | 971 MB | 3.4 GB |
| Shipped (fe12952) | 66 µs | 8 µs | 23 µs | 835 MB | 3.3 GB |

- **Blob files** win because compaction then moves only keys.
- **Collection** was our mistake. We assumed that it runs when there is garbage. It rewrites the
  oldest files at every compaction, and in a load that is pure waste. It is now switched on only while
  a quarter of the blob bytes are garbage. With a million edits of 100,000 listings, the shipped
  layout cost the same as before (83 against 82 µs) and left 410 MB on disk against 846 MB.
- **The log** is needed only by a member that is out. A whole group now keeps very little of it, and
  most entries die in the write buffer.
- **LZ4** saves only 13%, because each listing is compressed alone. We kept it: it costs about 6 µs
  once, reads were no slower, and page cache is what keeps reads fast.

## The log does not belong in blob files

One live entry of the log kept a whole blob file. The log now stays in table files, where a compaction drops
dead entries and copies the few others (a0b3e30). Collection starts at 16 MiB of garbage and not 64. After 165,000
writes to 60,000 listings of 1 KB, a store took 131 MB against 177. A load costs about 10 µs more a listing in
compaction.

That commit says that dead entries were a quarter of a loaded store. They were 30 MB of 1,140: we had taken
the server to hold three quarters of the listings, and with four servers in three zones it held them all. A
full store is the listings themselves, 2.7 KB a copy, and only compressing them together would shrink it.

## Reading a hit

Under searches a read takes about 35 µs, against 20 in a loop, since every structure that it touches has
left the CPU's caches. No part is over a sixth: the blob file, the table file, encoding the reply, waking
the thread and the network's. A filter on the write buffer removed 6%. LZ4 is 2%, so it stays. The gain
that is left is in [reading fewer](confirming-hits.md).

## Not built

A listing reaches the write-ahead log twice, once as an entry and once when it is applied. Applying
without that log would save about 0.9 GB of the 3.3 GB. But a killed process would then lose applied
state that its search index already shows, and a restart would undo and redo thousands of listings.
Indexing costs several times what the store does, so we left it.

A move rewrote the whole listing, until [headers](stamps.md#the-rows) took over its owner.

## Shape

The store is a thin layer over `Disk`, which is only sorted keys and atomic batches. So the simulator
runs the real key layout, log and copies, and one test holds the real disk and the simulated one to
the same answers. Writing and syncing can run at once, since applying an entry must not queue
behind another group's fsync.

## The keys

The store has two column families. The key `ff` holds the
[format version](../docs/formats.md) and the cluster's id. A store with another of either is refused. The key `ff01` holds the server's name and
[its map](../docs/coordinator.md#when-the-coordinators-map-is-old-or-lost). `ff02` says that the files have no dead rows of an earlier release. Every other key starts with the group, in 4 bytes. Successive copies of a group
have bit 30 of that set and clear in turn. Numbers are big-endian.

| Family | Key after the group | Value |
|---|---|---|
| default | `00` | The applied position, the clock, running totals, how often its range was halved, and each index's next sequence number and shares. A half-made copy has none. |
| default | `01` | Where the kept log starts. |
| default | `02`, index id, hash, id | A listing or tombstone, with its owner and stamps. |
| default | The same, then `ff` | A **header**: the listing's owner and stamps, if a move or a noop has changed them since it was written. |
| default | `03` or `04`, index id, sequence number | The id of a tombstone that still has an owner: `04` if it ever had an external version. |
| default | `05`, request id | A receipt. |
| default | `06` | Present if the copy has holes or is untrusted. |
| default | `07`, index id, hash, id | A spare of such a copy. |
| default | `08` | Which of its keys could not be read, in a cluster that an earlier release made. Elsewhere, an old listing that it lacks was deleted. |
| default | `08`, index id, hash, id | Empty. Such a copy had that listing, and could read only its key. |
| default | `09` | Present if such a copy fell behind under an earlier release, so that its own listings are unconfirmed. |
| default | `09`, index id, hash, id | A spare that no readable key confirms. |
| default | `0a`, 0, view id | A pin of a [view](pinned-views.md). Only from feature level 17. |
| default | `0b`, index id, hash, the sequence number that replaced it | A version that a pin needs. |
| log | position | An entry. |

While a repository [takes a log](../docs/snapshots.md#restoring-to-a-moment), the family `log` also has each recent entry after five bytes of `ff`, by period, group, depth, epoch and position, with a link to the entry before it.
After `fffffffffd` and a label, it has the time of that [branch's](log-timelines.md) newest file. With 2^48 for the label, it has the time at which the server last started empty.

Listings of 256 bytes or more are in blob files, compressed with LZ4. Blob files
are rewritten, oldest first, once a quarter of their bytes are garbage, or a thirty-second after a group was dropped. A copy sends the listings, tombstones and receipts as they are.
Listings, states and entries start with their format, so those of an earlier release are read as they are.
`FormatTest` pins the keys and the layouts.
