# Noticing damage, and the scrub

## The problem

Two faults lost acknowledged writes in a green cluster. With the older of two `records/*.log` files deleted, a server
rejoined without those listings, or crashed on the gap in a group's log. With one bit flipped in the middle of a log, RocksDB
kept what came before it, and that store then won a recovery against an empty one. `DamagedStoresIT` does both to real
processes, and both fail at `47c6f86`.

## Telling damage from a torn tail

| Option | Finds | Misses, or gets wrong |
|---|---|---|
| RocksDB's default: replay up to the first bad record | Nothing | Both faults |
| Refuse any bad record but a last one that is cut short | A flipped bit | A halved or deleted newest file. A power loss can keep a later page and lose an earlier one, so one power cut could condemn all three copies. |
| `track_and_verify_wals`, in the next file and in the manifest | An older file that is missing or short | Anything in the newest file |
| A file with the last synced sequence number | Any loss from the end | A hole in the middle |

We ship the last two together, and the second for a store that has no such file yet. The file is written after each sync and
synced too, which [doubles a write's fsyncs](bugs/k8-rare-losses.md). The check opens the store read-only first, because
opening it for writing deletes everything after the bad record, and a damaged store may be the last copy.

A coordinator's `map.log` had the same fault. There, a sound record after a bad one marks damage, and the file counts as empty.

## Records that mislead RocksDB

`verify` seed 1803 overwrote part of a manifest, and the server spun for ever at its start. RocksDB's reader (`db/log_reader.cc`) trusts a
record's head before its checksum, in manifests and logs alike and in every recovery mode. On a type that belongs to recycled logs it
reads the same head again without end. On zeros it skips the rest of the block in silence. Too great a length passes for the file's end.

So `RocksLogFile` tests the checksums first. A bad record in the manifest, or in a log without `SYNCED`, is damage unless it is a last one
that is cut short. In other logs only the replay can tell, so we give the bad record a type that RocksDB reports. Cutting the log there would
destroy what may be the last copy, and a time limit cannot stop a native thread.

`DamagedFilesTest` then found a loss that we had not guessed. A manifest cut short forgot the files into which the last opening had moved the
log, and the store opened without those records. `SYNCED` now also holds the manifest's length at that opening. RocksDB does not read
`OPTIONS` files when it opens a store, so damage there costs nothing.

## The scrub

Comparing members needs them at one position. Waiting for a quiet moment never ends under load. A marker entry in the log
would change the stored format. Instead the leader names its last position in a message that travels ahead of later entries,
and each member ends a batch of applying there and opens a cursor. Slices are ranges of the hash and not counts of bytes, so
that two copies which differ can still be weighed against each other.

Repair replaces one group and not the whole store. Otherwise three servers, each wrong in a different group, would all
be emptied.

## Damage that the scrub missed

Eight bytes overwritten in a blob file once went unnoticed for 150 s. We repeated that trial on three servers with 3,000 listings, but
chose the offset. A record is live if reading its key fails in a copy of the store whose blob checksums are all spoilt. Five seconds after a
restart, moves had left up to 12% of the file's records dead, and in most starts none.

| Bytes overwritten | The scrub alone (`4e577e9`) | With rounds of the files (`5aa5320`) |
|---|---|---|
| In a live record | Found after 3, 6 and 12 s | 6, 11 and 13 s |
| In a dead record | Missed for 75 s, twice | 6 s |
| In the file's header | Missed for 75 s | 12 s |

So dead bytes explain the miss, and that was our guess. But the header and the footer are live: RocksDB reads them once, so their damage would
have waited for the next start, perhaps on several servers at once. Each new leader also began its pass at a random place, which bounds no wait.
Every member now remembers the place.

| Way to check whole files | Verdict |
|---|---|
| RocksDB's `verifyChecksum` | It skips blob files. Kept for the tables. |
| Its checksums of whole files | The Java binding cannot verify them. |
| Our own checksum, from the first sight of a file | It trusts whatever happened before that. |
| Walk the file and check RocksDB's own checksums | Chosen. It depends on the file's layout, so a test flips every byte of a real one. |

## Refused orders

Seed 83049 had a late copy of a refused `declare-lost` take effect. `drain`, creating the index and pinning words had the same
flaw, so all four now travel in one wrapper, which names a version of the map and is judged at no other. Moves make a new
version twice a second, so the sender repeats an outdated order with the newer version before it answers. Orders go first
in their batch: otherwise a command earlier in the same batch could change the verdict without changing the version.

## Blob files of dropped groups

A compaction after the drop only counted the garbage, and collection then waited for a compaction that an idle store never
runs. The janitor now runs those compactions itself, a quarter of the files at a time. In `RocksDiskTest`, dropping 6 of 8
groups from 96 MiB leaves at most 28.
