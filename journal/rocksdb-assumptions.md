# What we had assumed of RocksDB

A review read the store's code against RocksDB 11.8.1, and found four wrong assumptions and some smaller ones. Each was reproduced on `7b49efde` first.
The figures are from a throwaway driver of one real store, with random values, on ext4 and one core of a machine that others were using. Each is one run.

## Flushes and short compactions cannot wait

[We had reasoned](yielding.md#inversions) that nice 10 keeps a tenth of a core, which is enough for a flush. Beside two busy threads it is a twentieth, and RocksDB stops every write while three write buffers wait.
The driver wrote rows of 3 KB to both tables at a fixed rate, in synced batches of 20, beside two spinning threads. Latency counts from when a batch was due.

| Rows a second | Threads at nice 10 | Write p99 | Stops or throttles in RocksDB's log |
|---|---|---|---|
| 4,000 new, for 40 s | All, as in `7b49efde` | 14 s, and 26 ms in a second run | 42, and 0 |
| | All compactions | 94 ms, 37 ms | 0 |
| 6,000 new, for 30 s | All | 32 s, 21 s | 52, 52 |
| | All compactions | 38 ms, 103 ms | 0 |
| 6,000 among 200,000 ids, for 100 s | All compactions | 19 s | 43 |
| | **Compactions into the last level** | 27 ms | 0 |

Raising only the flushes looked like the whole fix, until a longer run with edits. The one compaction thread then spent its twentieth of a core on rewriting blobs, flushed files piled up behind it, and RocksDB throttled writes at 20 of them.

| Option | Why not |
|---|---|
| Everything at normal priority | Rewrites of blobs are most of the work, and [competed with searches](yielding.md#what-was-wrong). |
| Higher limits on flushed files | It only postpones the stall, and every read pays for the files. |
| Raise the thread's priority when it is behind | Linux does not let an ordinary process take its niceness back. |

RocksDB has a third pool, for compactions into the last level, and only that one gives way now. While it is behind, the others merge the new files among themselves.
**Cost:** on a starved core the garbage waits in place of the writes. Both last runs ended with 1.5 GiB of blobs for under 0.6 GiB of rows. What the short compactions cost searches was not measured.

## Garbage is counted only after a compaction

The janitor went by `live-blob-file-garbage-size`, which rises when a compaction drops a key. Keys are so small that RocksDB saw no need for one. With 600,000 listings of 600 bytes, in 405 MiB of blobs:

| Then | Blobs before the fix | After | Written, before | After |
|---|---|---|---|---|
| 70% were edited | 689 MiB | 441 MiB | 644 MiB | 1,222 MiB |
| 80% were deleted | 405 MiB | 90 MiB | 135 MiB | 1,419 MiB |

The driver tidied after every 40,000 writes. Each rewrite of blobs rewrites all keys too, which weighs most with such small listings.

Applying an entry already reads the listing that it replaces, so its size is counted for free. The keys are compacted when that count could take the garbage past a quarter, and at most once for each sixteenth of the store.
The count is not stored. A start takes every blob for replaced and compacts the keys once, which also frees what earlier releases left.

| Option | Why not |
|---|---|
| Count the keys above the last level | Tombstones stay for good and would outnumber the listings, and sizes vary. |
| Smaller levels, or periodic compactions | They go by keys or by time, so they either miss the garbage or work on an idle store. |
| `blob_garbage_collection_force_threshold` | We had written that RocksDB never starts a compaction for blobs, and this does. But it sees the same late count, needs collection to be always on, and does not ask whether the disk has room. |

## The scrub read the page cache

| | `7b49efde` | Now |
|---|---|---|
| One round | Read 738 MiB, and 0 from the device | Read 465 MiB, all from the device |
| A bit flipped in the image under a mounted file system, in a blob file and in a table | Both missed | Both found |
| The same through the file, on ramfs, which refuses direct I/O | Found | Found |

Blob files are read with direct I/O. `verifyChecksum` on the database has no such option short of making every read direct, so each table is opened by itself with `SstFileReader`. Tables are now paced like the other files, too.
Each round first tries a direct read, and reads in the ordinary way if that is refused. Dropping each file from the cache before reading it would work everywhere, but evicts what reads need, and fills the cache with what they do not.
**Cost:** the scrub's 2 MiB a second are now real reads.

## A blob file has its own compression

The check expected LZ4 in every header, so changing that option would have condemned every store. It now takes any type. The header has no checksum, so a file that claims another type must not unpack as LZ4, and a flipped bit there is still found.
A rescue from raw files still unpacks only LZ4, and passes over anything else.

## Smaller ones

| Assumption | Now |
|---|---|
| A stop can wait for the janitor. It took 12.9 s during a rewrite on a busy core. | The compaction is cancelled, and it took 48 ms. |
| RocksDB's default table format stays. An upgrade of the library could have written files that the last release, or a rescue, cannot read. | Format 7 and XXH3 are pinned, as `7b49efde` writes. |
| `track_and_verify_wals` is stable. RocksDB marks it experimental. | Kept. `RocksDiskTest` deletes and damages log files, so a change would show. |

The review also proposed to drop the rescue from raw files and the second fsync. Both stay, since each holds up a guarantee.
