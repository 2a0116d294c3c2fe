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
synced once a second: syncing it every time would double a write's fsyncs. The check opens the store read-only first, because
opening it for writing deletes everything after the bad record, and a damaged store may be the last copy.

A coordinator's `map.log` had the same fault. There, a sound record after a bad one marks damage, and the file counts as empty.

## The scrub

Comparing members needs them at one position. Waiting for a quiet moment never ends under load. A marker entry in the log
would change the stored format. Instead the leader names its last position in a message that travels ahead of later entries,
and each member ends a batch of applying there and opens a cursor. Slices are ranges of the hash and not counts of bytes, so
that two copies which differ can still be weighed against each other.

Repair replaces one group and not the whole store. Otherwise three servers, each wrong in a different group, would all
be emptied.

## Refused orders

Seed 83049 had a late copy of a refused `declare-lost` take effect. `drain`, creating the index and pinning words had the same
flaw, so all four now travel in one wrapper, which names a version of the map and is judged at no other. Moves make a new
version twice a second, so the sender repeats an outdated order with the newer version before it answers. Orders go first
in their batch: otherwise a command earlier in the same batch could change the verdict without changing the version.

## Blob files of dropped groups

A compaction after the drop only counted the garbage, and collection then waited for a compaction that an idle store never
runs. The janitor now runs those compactions itself, a quarter of the files at a time. In `RocksDiskTest`, dropping 6 of 8
groups from 96 MiB leaves at most 28.
