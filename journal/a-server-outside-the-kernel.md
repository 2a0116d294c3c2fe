# What a search costs a server outside the kernel

A server's whole CPU per search was 81 to 93 µs in a cluster of 12 at its peak, and the kernel alone 45 to 51. The target for the
whole is 33 µs, "at 30,000 a second in frames off a real socket", and nothing measured that.

**Method.** `FrameBenchmark` feeds one real server of 200,000 listings with frames of searches
that never recur, asks for three hits, reads a 48th of the ten that a page shows, with no cache, and keeps 20 writes a second going for
each server. The parts are from async-profiler, on a shared 32-core VM at a load average of 55 to 65, so all are high by perhaps a third.

```sh
bin/evenkeel up --dir cluster --servers 2 && bin/evenkeel bench --listings 400000 --load-only
java @conf/jvm/all.options -cp 'target/classes:target/test-classes:target/lib/*' io.evenkeel.tools.bench.FrameBenchmark --dir cluster --port 9900
```

## The profile, at 30,000 a second (8428694)

| Part | µs a search | Floor |
|---|--:|---|
| The kernel, of which 0.9 packs the answer | 55 | [Its own](kernel-as-index.md) |
| Decoding the plan | 2.1 | 0.5, as in a loop |
| Leases, waking the thread, encoding the reply | 1.4 | A frame's fixed cost, over up to 256 searches |
| Reading hits: 0.2 of a hit at 22 µs | 4.6 | About 1.5: a system call, a checksum and LZ4 over 2 kB |
| The network thread, writes' messages included | 2.1 | Four system calls and two wakings for each frame |
| Writes and other upkeep | 3.1 | [Their own](write-cost.md) |
| The collector, and the compiler | 2.7 and 0.9 | Marking after the load; 0.8 in a later run |

**A wrong guess: the frames.** We expected the gap between 50 and 85 µs to be framing, hand-offs and allocation. At this rate those are
under 6 µs. The rest of that gap came from the cluster's size: at 8,000 a second the same writes cost four times as much for
each search, and one server of 12 reads four times as many hits as one of 48. At 2,000 servers reading is 0.1 µs.

## What was tried

| Change | Alone |
|---|---|
| Decode 32 plans at a time, and make short lists as one object (481332d) | 2.1 → 1.6 µs, while the kernel beside it went from 55 to 63 with the machine's load: a third less |
| Read a message's hits with one `multiGet` | 11.0 → 10.4 µs a hit, in a loop of 40 hits at a time over 100,000 listings, with the processor's nearest caches emptied between them. Not worth a second way to read. |
| Map the store's files instead of reading them | 11.0 → 10.1 in the same loop, and the files would count as the server's memory. Dropped. |

## Fewer reads of hits, in fewer messages

Twelve servers spent 45 µs a search on reading hits. One read is near its floor in RocksDB, so the gains are in how many there are.
These runs had four servers of 40,000 listings and a router on five cores of a busy machine. Figures are µs a search, summed over the servers.

| Change | Alone |
|---|---|
| The cache's table has twice the places in the same memory, in sets of eight (c2c9809b). It had been up to full, in sets of four. | Entries lost from a ring with room for them: 20% → under 0.1%. Reading, after 200,000 searches: 65 → 36. |
| A frame's hits go to as few members as have them all (f782f202) | With no cache, at 1,000 a second, in three turns: reading 368 → 244, the network thread 435 → 378. In a model, 60 hits among 288 servers take 36 messages and not 55, and 20 among 12 take 4.6 and not 10. |
| A router handles a short reply on its network thread | Its network and reads' threads: 336 → 317, at 300 a second, in one run |

The first was a bug that no figure showed: servers of a tiny index were still being asked for hits after 700,000 searches.
The second has a price. Followers now read listings too, so up to three times as much of a server's store is in its page cache. Past six hits a server, all still go to leaders.

Fetching through relays was not built. By a count of messages at 288 servers and 50 routers, it saves routers no more than the second row does, and it adds a tick.

## Allocation

A search allocated 8.5 kB: 5.3 in the kernel's clauses, 1.3 for the plan, 1.2 for reading hits and 0.6 for copies of the frame and the
reply. The target is none, and it is missed. The young collections that it causes take 0.6 µs a search. To decode nothing, the kernel's compiler
would have to read plans as bytes, which is a second reader of every kind of node, for at most 1.6 µs of 60. It was not built.

## Every microsecond in a cluster

**Method.** Three servers of 200,000 listings, a router and `bench` shared five cores, without TLS, on a machine at a load average of about 65. There were 10,000 searches a second, so 1% of a core is 1 µs a search, and 20 writes a second for each server.
Threads' CPU is from `/proc`, and is divided by async-profiler's samples. The floors are estimates for this protocol.

| A server | µs | Floor |
|---|--:|---|
| The kernel, with fetching its terms ahead | 38 | [Its own](kernel-as-index.md) |
| Decoding plans | 1.0 | 0.5 |
| Checking each share's lease and edits, four times a frame | 1.4 | 0.4, in one pass |
| The rest of a frame: sockets, three wake-ups, the codec | 4 | 2, or less with fewer frames |
| Reading hits | 0.7 | 0.5 |
| Writes: the store's thread | 3.6 | 1.5: 120 batches, 60 syncs and 40 cold reads a second |
| Writes: messages and the loop | 4 | 1.5 |
| Writes: reading ahead, placing and counting words | 2.5 | 0.7 |
| Writes: the indexer and folds | 1.8 | 1 |
| Compilers, after two minutes | 1.7 | 0 |
| The collector | 1.0 | 0.2, as after a restart |
| Heartbeats, the scrub and timers | 0.9 | 0.7 |
| **In all** | **62** | **About 47** |

A quarter of the time outside the kernel is Linux's, and over half of that is waking and sleeping. Another quarter is RocksDB's and the JVM's. No method in Java has over 2%.
**Writes cost 12% of a core, and the target of 4% is missed.** It is below their floor: at one write in 50 ms there is nothing to batch, so every step runs on cold caches.

The router took 113 µs: 25 in Linux, 28 to parse, plan and pack, 17 to render, 12 for frames and merging, 8 for cached hits, and 23 for HTTP and the rest. **Its target of 50 is missed,** and nothing [new](router-cpu.md#a-fourth-pass-b3457e1a) was over 3%.

| Change | Alone |
|---|---|
| [A class for each record's codec](message-codec.md) | 9% less compiling in a server's first two minutes |
| No search of a share's edits in an empty range, a plain hash of addresses, and two loops for streams (8833c492) | Those places were 0.8 µs of the profile. With the row above, the network thread fell by 0.7% of a core, and by 0.4% once all was compiled. |
| Frames 5, 10, 20 or 30 ms apart, switched while running | Without compilers, collector and folds, a server took 48.9, 43.9, 42.2 and 39.9 µs, and the router 100, 92, 87 and 87. Each is a median of nine. See [pacing](frame-pacing.md). |

| Tried and dropped | Result |
|---|---|
| Each server pinned to a core | 6% less on servers and 5% more on the router. Twelve servers on twelve cores leave the router none. |
| Only its search thread pinned, or all its threads as `SCHED_BATCH` | Within 2% |
| Huge pages for `malloc`, or for class data and all other private memory | Nothing |
| The serial collector | 2 to 7% less, but it collects the old generation in [one long pause](jvm-options.md#the-collector). |
| No concurrent refinement in G1 | 0.06% of a core |
| The optimizing compiler only for the index, counts and libraries' loops | On twelve small servers with TLS, a first load took 40 s of a server's CPU and not 45, but the network thread and the planning of moves were slower. |
| No optimizing compiler | That load took 31 s, but the search thread then took twice the CPU. |
