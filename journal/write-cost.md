# What a write costs outside the index

## The problem

A server that took 20 writes a second, and so stored 60 copies, used 14% of a core. The loop that carries heartbeats also read
RocksDB, for the receipt of each request and for the listing that each edit replaced, at the leader and again at every member.

## How it was measured

Six servers held 60,000 listings of 400 words, and `bench` wrote 120 times a second. Figures are each thread's CPU from
`/proc`, as a share of one core, averaged over the servers for 20 s. The machine was shared, with a load average of 40 to 60 on 32
cores, and that inflates every wake-up. The first three builds ran at the same time, so read them against each other only.

| Build | Loop | Store | Network | Reads | In all | The loop when idle |
|---|---|---|---|---|---|---|
| Before | 3.66% | 2.10% | 3.10% | 0.16% | 9.0% | 0.69% |
| Applying and encoding on the store's thread; no read for a new request's receipt; receipts forgotten in batches; the writing thread syncs | 3.27% | 2.75% | 3.19% | 0.15% | 9.4% | 0.68% |
| Peers worked out once a map; 8 ticks a second when quiet; the index wakes the loop only if it is waited for | 2.87% | 2.67% | 3.09% | 0.16% | 8.8% | 0.41% |
| The store's thread woken outside its lock; reading ahead of the loop. A later run, with the new index and placer | 1.92% | 2.33% | 2.15% | 0.36% | 6.8% | 0.41% |

So the work left the loop, and the sum fell only a little. The network's thread did not change in the last row, so much of that row's
gain is the machine's. We had expected the first step to save a wake-up for each copy. It added some, because the woken thread at once
went to sleep on the lock that its waker held.

Copies, batches of moves and the tidying of tombstones now read off the loop too. It still opens a group's log at a start, and reads the
entries for a member that is catching up, 512 KiB at a time and in order.

At `b58f632` these threads took 6.4%, and the whole server 13.3% with 640 wake-ups a second, of which 2.6% was the compiler still
warming up. Idle, the server took 2.0%. The targets of 4% and 1% are missed.

## The roofline

A write is ten messages: the request and its reply, and two rounds with each follower. It is also two RocksDB batches, one read and one
fsync at each of three members. In a bulk load, where all of that is warm and shared, a copy costs these threads 55 µs, which at 60 copies a
second would be 0.3% of a core. At 20 writes a second they wake 520 times a second and each wake-up costs 130 µs, because the code and
data of the step have left the CPU's caches. A fifth of that is the kernel's switch. No method is over a tenth. The floor for three
synced copies is about 12 wake-ups a write, against 26 now, or 3% of a core on this machine.

| Not built | Why |
|---|---|
| Acknowledging after the first round | A follower would have to stop answering 2 s after it logged an entry whose fate it does not know, so one frozen leader would fail searches. |
| Gathering a server's work on a 50 ms beat | It would halve the wake-ups, and add about 150 ms to every write. |
| Keeping applied listings in memory and writing them later | It saves about 0.4% of a core, and every reader would have to merge two sources. |
| Fewer heartbeats when idle | They are 0.5% of a core with five neighbours, but every lease and eviction time rests on their period. |

## Bulk load

Three servers loaded 250,000 listings of 2.7 KB. This is CPU for each copy, of 444 µs for the whole server.

| Thread | µs | Mostly |
|---|---|---|
| Store | 24 | Two passes through the write-ahead log, of which a quarter is a checksum that RocksDB's portable build computes in software |
| Flush | 20 | LZ4, 9 µs |
| Loop | 17 | Choosing the server, at the leader |
| Network | 12 | Copying |
| Compaction | 10 | Keys, and the previous index's garbage |

Receiving, sending and writing the bytes twice would take about 15 µs. Dropping LZ4 and the second pass through the log would give back
17 µs, or 4% of the server, for [a larger store and a slower restart](record-store.md). We kept both.

## Scanning after a reboot

A restart scans every listing. RocksDB tells the kernel that its files are read at random, which turns reading ahead off, but a
group's listings lie together in each blob file. With that advice off, a scan of 300,000 listings from a cold page cache took 4.1 and
5.9 s, against 31 and 62 s. From a warm cache it takes 3 s either way, at 9 µs a listing, and a quarter of that is the checksum.
