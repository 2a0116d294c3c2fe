# Snapshots, and restoring to a moment

The only backup was an export: one file through one router, which would take two days for 400 million listings. Undoing a wrong delete lost every write since it.
[The manual](../docs/snapshots.md) says what was built.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What is stored | Ids, versions and sources, by range of hash | RocksDB's backups keep three copies and are tied to servers. A group's image has owners and receipts, and ties a restore to one number of groups. |
| What has changed | A fingerprint of each listing, 16 bytes, compared in a scan | Sequence numbers are used again after a rollback, and cannot show a listing that went back. A scan is needed either way. |
| How to restore | As ordinary writes, through all routers, in thin slices of every group | Whole files in turn would fill three servers at a time, and wait for balance. Slices are why files have blocks of 64 KiB. |
| Who runs it | Any router, named in the map, and another if that fails | A task is lost with its router, which would leave half an index. |
| A router that was only paused | It can do no harm: no file is changed, the map picks one manifest, and its writes fail once the index is open | A lock in the repository cannot stop a paused process. |
| Freeing room | A sweep with no lock. `Sweep` has the argument. | Counting references needs files that change. |
| The log | Every member keeps recent writes [on disk](bugs/moments-refused-after-faults.md), and one router has the leaders ship them | The groups' own logs are short, and trimming them would wait on the repository. With servers shipping by themselves, a restore would open 2,000 files for each interval. |
| Writes that no member has kept | A scan finds them, and moments among them are refused | Rounding the moment would be a silent wrong answer. |

## Figures

Four servers, a router and the client shared three cores of a busy machine, with a folder on the same disk. The large index had 60,000 listings of 400 words, or 196 MB as an export.

| | 240 tiny listings | 60,000 listings |
|---|---|---|
| First snapshot | 0.5 s | 14 s and 93 MB, or 25 to 31 s beside searches |
| A snapshot with no change; with 3% | | 1.8 s; 4.2 s and 2.9 MB |
| Restore | 1.4 s | 47, 31, 32, 28 and 26 s |
| `load` of the export, in turns with those | | 37, 33, 45, 34 and 30 s |
| Restore to a moment after 20,000 edits | | 32 s, with an export equal to the live index's |

Whichever ran first on a newly started cluster was slowest. The cores were the limit for both.

Search p99 is that of each second, at 300 job searches a second, with full snapshots and pauses in turns.

| Pace | Median second, without and with | 90th percentile second |
|---|---|---|
| The budget of copies and moves alone | 17 and 26 ms | 23 and 38 ms |
| At most a sixteenth of a core while searches come, in pages of 20 listings for 100 | 14 and 16 ms | 28 and 36 ms |

The guess that a nice thread and that budget would do was wrong: the budget gives each server a whole core until the machine is four fifths busy. The two changes of the second row were not measured apart, and each row is one run.
Nothing was measured on many machines, or against a distant S3.

## How long a chain grows

Every seventh snapshot uploads all that changed since the first, and a group is stored afresh once half of what is stored for it is out of date.
