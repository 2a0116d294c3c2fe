# What a write costs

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

## The first roofline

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

## The store in a bulk load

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

## At full size

`bin/write-cost` ran 12 servers and a router on 12 cores of an otherwise idle AMD EPYC virtual machine, with 2.4M listings, once for each commit.
Between the two, placement also began to claim room for each write from its server, which is one more round trip, and the scrub began to read every file.

### Twenty writes a second, and none

Figures are % of a core for each server, with wake-ups a second. They were taken from 50 to 95 s after the load, so the compiler and RocksDB were still settling.

| Thread | Writing, `4e577e9` | `6aefeee` | Idle, `4e577e9` | `6aefeee` |
|---|---|---|---|---|
| Network | 1.65 (256) | 2.10 (248) | 0.44 (56) | 0.51 (56) |
| Store | 1.80 (210) | 2.04 (197) | | |
| Loop | 1.59 (205) | 0.73 (60) | 0.20 (18) | 0.25 (18) |
| Reads, which is the scrub when idle | 0.36 (12) | 0.80 (15) | 0.17 | 0.19 |
| Indexer | 0.81 (44) | 0.75 (37) | 0.01 | 0.02 |
| Word counts | 0.51 (24) | 0.77 (25) | 0.16 | 0.26 |
| Optimizing compiler | 0.83 | 1.61 | 0.05 | 0.21 |
| RocksDB's compaction | 0.69 | 0.47 | | |
| Folds and the rest, with threads that ended | 5.2 | 1.6 | 0.38 | 0.53 |
| **In all** | **13.4 (834)** | **10.9 (675)** | **1.4 (128)** | **2.0 (119)** |

The targets of 4% and 1% are missed. The whole gain is in the row of the folds, and a window of 45 s may or may not have a large one, or one left from the load.
Over all 95 s, which began as the load ended, write p99 was 648 ms before and 1,377 ms after. That was not traced: six servers with 30,000 listings each had 96 ms.

| Change | By itself |
|---|---|
| An idle loop lends its turn to the thread that has its next task, and a replaced listing's words are found while it is read ahead (f3cc0b3) | Side by side on six servers, before claims: 745 wake-ups fell to 544, but the CPU of these threads only from 7.9% to 7.5% |
| [Carrying postings through a fold](folding.md#carrying-postings-6aefeee) | A large fold costs 44% less and a small one 24%: about 0.8% of a core |
| Looking for stalls twice a second, not 20 times, while there are no searches | 0.12% to 0.04% when idle |
| Looking through all words for common ones only after some have changed, and one timer for all claims | Made after this run. On six small servers of a busy machine, the idle word counts went from 0.23% to 0.11%. The timers' gain was not measured. |

The first row was our wrong guess. Threads that do nothing but wake each other take 41 to 52 µs a wake-up here, with or without a timeout, so we expected 200 fewer to save 1%.
But most of a step's cost is bringing its code and data back into the caches, and that only moved to the other thread. One cold read of RocksDB takes 140 µs, against 20 in a loop.
The profile is flat: the kernel's switches have 13%, RocksDB's writes 6%, reads 5% and syncs 5%, sockets 12%, and the delta 2%.

**The roofline** for this protocol has four parts, for each server.

| Part | % of a core |
|---|---|
| 20 writes at 22 wake-ups of 45 µs: 12 messages received, three syncs of two each, three applies, one indexer | 2.0 |
| Their work at the speed of a bulk load, about 680 µs a write without folds | 1.4 |
| Folds at today's cost | 1.8 |
| Idling: 44 heartbeats each way, 8 ticks and the scrub | 0.7 |
| In all | 5.9 |

A settled server, without the compiler's and the compaction's 2%, is at about 1.5 times that. So 4% needs another protocol, such as those under "Not built" above, or fewer
folds, for which every search would pay. A wake-up is that dear because it starts an idle virtual core. It should cost less on a server that searches keep busy, which was not measured.

### A bulk load

CPU µs for each listing, over all nodes. The real text is New York City's, 120,000 listings on three servers, where starting weighs more.

| | `4e577e9` | `6aefeee` | Real text, `4e577e9` | `6aefeee` | Roofline |
|---|---|---|---|---|---|
| Router | 73 | 80 | 228 | 248 | 30 |
| Indexers | 222 | 126 | 360 | 133 | 45 |
| Folds | 166 | 178 | 223 | 175 | 75 |
| Placement: the loop, word counts and move plans | 237 | 253 | 243 | 245 | 30 |
| Store and RocksDB | 181 | 178 | 262 | 237 | 45 |
| Network | 79 | 122 | 76 | 127 | 25 |
| Collector | 96 | 79 | 68 | 72 | 0 |
| Compilers, threads that ended, and the rest | 213 | 171 | 666 | 682 | 0 |
| **In all** | **1,267** | **1,187** | **2,126** | **1,919** | **250** |
| Listings a second | 9,316 | 9,918 | 5,044 | 5,591 | |

The target of twice OpenSearch's 7,947 a second allows 750 µs, and is missed: this is 1.25 times. The cores were full throughout. The first tenth of the load took 59 s and each
later one 20 s, so a warm cluster loads 12,000 a second, and starting 12 cold JVMs that compile for themselves is a sixth of the whole.

The roofline is an estimate for this design: one analysis at 30 µs; for each copy, 250 dictionary look-ups at 60 ns, 2.5 folds of 10 µs and 15 µs to write it twice; 23 kB sent at 1 GB/s; and 250
words placed, claimed and counted at 40 ns each time. We are at 4.7 times that, and no thread has over an eighth of the whole.

| Tried | Result |
|---|---|
| [Analysing once](analysing-listings.md#analysing-once-a212851) | The indexers' 96 µs, less up to 50 in the network and the router |
| Reusing the buffers of encoding and of frames, and sizing a delta like the last (9fb0887) | They were about two fifths of the 100 kB that a server allocated for each copy. The collector's CPU fell by 17 µs. |
| Merging postings | [No gain in a load](folding.md#carrying-postings-6aefeee) |
| Finding what is costly to compile | 3,100 optimizing compilations, none over 4% of the time. A fifth is the search kernel's rehearsal, which the first searches need. |

What is left, by the profile: profiles from an ahead-of-time cache (up to 200 µs), a first level of bases that is not inverted (about 100), claims and counts by word number instead of by hash
(about 80), and no LZ4 nor second pass through RocksDB's log (about 50). All four together would just reach the target.

## A second round

Two clusters of three servers ran side by side on three cores of a busy machine, with `--placement hash`, 30,000 listings, and 20 writes a second for each server. Seven writes in ten are edits or deletes.
Figures are % of a core, with wake-ups a second, as the mean of two windows of 20 s. They leave out the compilers, and include `bench`'s searches for its own writes.

| Threads | `c274654a` | `17081bec` | What changed |
|---|---|---|---|
| Word counts and analysis | 1.89 (57) | 1.00 (53) | [Counting in arrays, and no scans](word-counts.md#what-counting-costs) |
| Network and loop | 3.10 (257) | 2.64 (237) | An edit takes 12 messages, not 16. A follower no longer answers the notice that it is cleared, and reports it once, as applied and released. |
| Store and reads | 3.28 (204) | 3.18 (204) | One look at the disk's free space for a batch, not three |
| Collector | 0.66 | Under 0.1 | A larger young generation |
| Indexer and folds | 2.26 | 3.14 | The index's new layout, which is for searches |
| **All** | **12.9 (694)** | **11.5 (634)** | |

The target of 4% is still missed. By where the samples end, the kernel has 31%, RocksDB and the JVM 28%, and Java code 41%. At ten times the rate a write costs 1.6 ms, against 4.9,
so two thirds of its cost is cold caches and waking. Even at that warm cost, 20 writes and idling would take 5%.

| Not built | Would save, by the profile | Why not |
|---|---|---|
| A beat of 50 ms on which a server does all its replication | Up to half | An edit would be under way for three beats. An owner [asks a peer](../docs/replication.md#reads) before any search once an edit is 50 ms old, so most searches would. |
| Sending the replaced listing to the followers, which now read it | 4% | A member would no longer notice that its own copy lacks the listing. |
| Carrying the notice that an edit is cleared on the next entry | 3% | If two members then failed, the third could not show an acknowledged edit. |
| Writing to sockets from the store's and the indexer's threads | 3% | TLS ties a connection to its thread. |
| Buffering RocksDB's log until the next sync | 2% | A killed server's index would often be ahead of its store. |

A leader also read a replaced listing again at each try of its part, which was about 2% of the samples under two-choice placement. It now keeps what it read ahead, unless the log has since edited the id.
That gain was not measured by itself.

We had expected to find RocksDB spinning. With one writer it never does.

A bulk load of three such servers, after an earlier one had warmed them, cost 1,014 µs a listing without the compilers, at `af2ad91c`: 389 in the index, 198 in RocksDB, 127 in the router, 114 in the network,
the loop and reads, and 87 in the word counts. The collector's part had fallen from about 160 to 8 with the larger young generation. Turning off G1's concurrent refinement then gained nothing.

At `fc36c889`, three servers and three OpenSearch 3.5 nodes (three shards, three copies, heaps of 1 GB) took turns on the same three cores, which the client shared. Each loaded 100,000 listings twice, with one run each.

| Load | OpenSearch, listings/s | `--placement hash` | Its µs a listing; of which compilers |
|---|--:|--:|--:|
| First | 1,038 | 1,229 | 2,289; 781 |
| Second | 1,247 | 3,180 | 953; 157 |

## A third round: the work that follows a write

The profile of a write itself was still flat, so we looked for work that writes set off. Two clusters of three servers with 40,000 listings ran side by side on three busy cores, at 20 writes a second for each server.
The later build also has other work's changes, among them [less inlining](jvm-options.md). Figures are % of a core, with wake-ups a second, from one window each.

| | `3d8b16bd` | `048a46ff`, with the headroom of `a49b1aa3` |
|---|---|---|
| All, from 40 to 70 s after the load | 19.4 (963) | 15.2 (830) |
| All, from 100 to 160 s | 17.2 (940) | 15.3 (812) |
| Of that: the optimizing compiler | 2.8 | 1.7 |
| The loop and reads | 1.7 (96) | 1.6 (79) |
| Word counts and analysis | 1.3 (74) | 1.2 (52) |
| Store, network and indexer | 7.1 (619) | 7.1 (541) |
| Map versions a second | 7.6 | 2.9 |
| Idle, 20 s after the writes | 1.8 | 2.4, still tidying tombstones |

The targets of 4% and 1% are missed by far. The first two changes below should gain more with larger groups, which was not measured on real processes.

| Change | By itself |
|---|---|
| A group [publishes a few deletes](../docs/replication.md#moves) up to 20 times less often. It did so every second or two, in case an id came back. | Twelve simulated servers of 60,000 listings make 3 map versions a second. By the old rule's formula they made about 20. Handling maps was about 3% of a server's samples. |
| A checkpoint is due by the bytes of the log, which keeps twice as much. Analyses and replaced listings had been counted too, so four edits made one due. | Checkpoints were 1.1% of the samples. With four times the log they were under 0.45%, but a load then seemed to compact more. |
| The optimizing compiler gives up on the write path's control code. | On two of four servers in one cluster, it took 3.4% of a core against 7.0% a minute after the load, and 30 s against 34 in the load. No thread of writes was over 0.1% of a core slower. That trial named a few more classes, and lowered their thresholds. |
| The thread that analyses a replaced listing counts it too. | About 17 fewer wake-ups a second |
| A short headroom no longer makes the loop tick 20 times a second, and tidying a few tombstones is no job. | Reading the idle time was 0.5% of the samples. The ticks were not measured. |

We had expected code without profiling counters to be quicker. It was not: a write's time goes to the kernel and to cache misses.

An edit now takes 13 messages, three syncs and six batches, and about 33 wake-ups: 15 of the network's thread, 10 of the store's, and 8 of the loop, the indexer, reads and counts.

| Not built | Why |
|---|---|
| Carrying the notice that an edit is cleared on a heartbeat | It is 2 of the 13 messages, but most covers would then wait for a round of their own. |
| Telling a leader of several counted writes at once | It is one message. A pass would stay out for seconds, and a write that finds none costs two. |

### Where a load's time goes

Three warm servers took 300,000 listings at 2,215 a second, on three cores that they shared with the router and the client. The target of 700 µs a listing is still missed.

| Part | % of the servers' samples |
|---|--:|
| Folds | 21 |
| Word counts, of which half is the ledger | 19 |
| RocksDB | 19 |
| Indexer | 15 |
| Loop | 7 |
| Network | 6 |
| Compilers | 6 |

Checkpoints were 2 of the indexer's 15, and now rest in a load. A listing's words are looked up in the steered list about nine times, which is 6% in all.

## Counting once, and a quicker bank

Three servers, a router and `bench` shared four cores of a machine with a load average of 40 to 80. Each figure is one run of 200,000 listings, in µs a listing over all copies, and may be off by a fifth.

| Threads | Before | With [zstd](source-compression.md) | With the changes below |
|---|--:|--:|--:|
| Word counts and claims | 146 | 159 | 134 |
| Store, flush and compaction | 175 | 220 | 199 |
| Replication loop; network | 83; 81 | 91; 86 | 85; 83 |
| Indexer and folds | 368 | 305 | 299 |
| Compilers, which are about 60 s however large the load | 272 | 326 | 296 |
| Router | 173 | 178 | 177 |
| **All** | **1,426** | **1,565** | **1,453** |

So **the target of 500 is missed**, and compression has taken what the rest gave. The index was being changed at the same time.

| Change | Its part of the counting thread's samples before |
|---|--:|
| A write that was granted just what it changed has used no lent room, so the loans are not checked for it | 15% |
| A held claim keeps its words' slots | 5% |
| A bound on what is held of any unlisted word spares most look-ups of those | 7% |
| An entry of 64 listings or more has its words hashed off the loop. That saves no CPU, but the loop is a large server's limit. | 7% |

| Not built | Why |
|---|---|
| One claim for a batch, which takes a unit of every word's room for each listing | With 66,000 listings, the rarest tracked words have room for some tens more, and a load has thousands in flight. It would begin to pay at about a million listings a server. |
| Applying without RocksDB's log | A copy is now 1.3 KB, written twice to that log and at most twice to files. Flushes and compactions are 22 µs a listing. |
| A write-ahead log that is written out in advance | It would halve the cost of a sync, but changes what the checks for damage and for a full disk rest on. |

At 20 writes a second, a server that had been up for five minutes used 25% of a core over 26 s, of which 6 were the compilers, 6.2 the store's threads and 3.9 the network's. Idle, it used 2.2% without the compilers. **The targets of 10% and 1.5% are not shown to be met.**
The store's threads wake nine times for each copy, mostly inside the two syncs.

### A delete by query

Deleting about 1,400 listings took 3.5 s the first time, when none of its code was compiled. Later ones took 0.7 to 1.1 s, or 1.5 to 2.2 s for an employer's, whose own words fall to nothing: their caps come down by a fifth in each two trips through the bank.
A server's statement followed its last by 20 ms and as much again for each 1,000 changed words, so a hop took about 100 ms.

Those gaps now [scale with the cluster](pacing-a-first-load.md#quicker-beats-in-a-small-cluster), and the router matches the stored listings on all its idle cores. Warm runs then took 0.5 to 0.9 s, and 0.8 to 1.0 s for employers of 800 to 1,000. OpenSearch takes 0.18 s.
What is left is about 700 µs of the servers' CPU and 200 of the router's for each listing, which is analysed up to three times: to match it, to count it and for the statistics.

## Keeping a bulk's entries together

Three servers of 200,000 listings each took 20 writes a second. They shared three cores with a router and `bench`, on a machine with a load average of 60 to 190.
That load moves every figure: the `vitals` thread, which did not change, took from 0.20% to 0.40% of a core. So we give it as a yardstick, and count wake-ups.

`bench` sends a bulk every 100 ms, which gives each server about six entries within a few milliseconds. Yet a server synced about three times for each bulk, and woke 78 times.
Each hand-over woke the next thread for the first entry alone. The profile was flat, since every step starts with cold caches.

One running cluster was switched between these, in two rounds of 12 s each. CPU is that of the store, network, loop and indexer.

| | % of a core | Yardstick | The server's wake-ups a second |
|---|--:|--:|--:|
| Before | 11.1; 11.0 | 0.40; 0.35 | 929; 888 |
| A `Burst` wakes other threads only at its end, and a loop's guest runs other threads' brief tasks | 11.0; 10.4 | 0.40; 0.36 | 748; 739 |
| **That, and a sync waits 3 ms for company** | 9.1; 8.1 | 0.37; 0.33 | 614; 656 |
| That, and applying waits 1 ms | 8.4; 6.5 | 0.36; 0.28 | 632; 608 |
| A sync waits 6 ms | 9.7; 8.0 | 0.35; 0.34 | 614; 672 |

Against the yardstick, bursts save about 5% of those threads and both changes 17%. The wait before applying saves 4% more, but a write meets it twice, and it was not kept.
The sync waits only after a lull of 20 ms, so a client that sends each write as soon as the last is answered does not wait.

| Other change | By itself |
|---|---|
| A base that a full delta left is not folded again until the large one is | From the policy, about six folds of 11,000 to 16,000 listings for each standby shelf in 20 minutes: 0.5% of a core (estimated) |
| Only the root looks for redefinitions, when the indexes change | 0.06% and four wake-ups a second fell to 0.01% or less |
| An ample disk's level is read once a second. Each write still checks its room. | It was about 1% of an idle server's samples. |
| The root selects the rarest tracked word, and does not sort all | The bank's thread fell from 0.21% to 0.20%, in a run with a higher yardstick. |

| % of a core (wake-ups a second) | Before, 8 minutes | After, 20 minutes | Independent single writes, after, 30 s | Idle, after, 60 s |
|---|--:|--:|--:|--:|
| Yardstick | 0.20 to 0.30 | 0.28 | | |
| Store | 3.3 (277) | 2.7 (151) | 7.5 (530) | |
| Network | 2.0 (232) | 2.0 (172) | 4.4 (347) | 0.2 (14) |
| Indexer | 1.2 (47) | 1.1 (26) | 2.3 (65) | |
| Loop | 0.8 (55) | 0.6 (25) | 0.6 (25) | 0.5 (18) |
| **All** | **12.5 (773)** | **12.7 (510)** | **19.9 (1,088)** | **1.9 (90)** |

**The targets of 10% and 1.5% are missed.** The two runs came at different times, and the later began just after a restart and had more large folds, so their totals show no gain. Its minutes took from 9.7% to 20.7%.
Writes that come one by one, at random times, have nothing to share, and are much dearer. In a large cluster a bulk gives each server about one entry, so that column is the one to expect there.

The floor for bulks is about 28 wake-ups a bulk: seven for its two syncs, three for applying, fourteen for messages and four for the rest. At the 150 to 200 µs that a cold step takes here, that is 4 to 6%. Folds add 2%, and idling 1.9%.

| Not kept | Why |
|---|---|
| Backups of a fortieth of the shelf, not of 1,024 listings | All backups take 0.3% of a core, at about 66 µs a listing, and larger ones would still take 45. A restart would index thousands more. |
| `SYNCED` written with direct I/O | In a test it took 190 to 220 µs in place of 240, of a sync's 540 to 610. |
| A write-ahead log that is written out in advance | On ext4 with no journal it saved nothing: 300 to 390 µs either way. |
| One sync for the log and `SYNCED` | A power cut could then leave the mark ahead of a sound log, which reads as damage. |
| Leaving a served base uncompressed | zstd is a fifth of a large fold, and new pages a sixth. It would save about 0.15% of a core, for 200 MB. |
