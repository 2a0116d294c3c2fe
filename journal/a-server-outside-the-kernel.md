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
