# Five faults that stay, and a check of the changed tests

Five known faults became [assumptions](../docs/guarantees.md#assumptions). Each rests on two runs that look the same to the cluster and need different outcomes.
A model that wrote neither the arguments nor the code tried to refute them, by reasoning alone.

| Fault | The two runs | What was tried | Verdict |
|---|---|---|---|
| A write is held back before any router sees it | It is held until after a delete, or the client lists the job again after that delete. | A date from the client or the proxy tells them apart. But the sender must add it, and an external version already does that. | Holds, and for a change to an index too. |
| Every copy is put back, and no witness is left | The write is acknowledged and put back, or the power fails just before it. | More witnesses: see below. | Holds only if nothing that knew of the write is left. |
| The last copy's log is damaged | Two different listings are written, and the same damage leaves the same bytes. | Parity, or a second log on that disk, is one more copy, which wider damage also takes. | Holds, for any file of the last copy. |
| Memory is faulty | A bit flips after the last check, or it does not. | Checksums and second opinions narrow the gap, and are themselves computed in memory. | Holds. A flip before the first checksum can also spoil a write on every copy. |
| Pages by `from` repeat or skip | One client read page 1 before a new listing, and one after. They ask for page 2 alike. | Freezing the matches breaks promises 1 and 2. Weights that never change would cure only the order by score, and would make scores stale. | Holds. |

## Old disks: two cases are choices

In these the two runs do differ, so a fix exists. Neither is made, and each would fail in turn once its witness was put back too.

- **The coordinators keep their disks, but had not yet heard of the write.** They learn within seconds. Telling them before each acknowledgement would close that gap. But it would add their round trip and fsync to every write, and stop writes while they are down. It is [an open bug](bugs/old-disks-before-the-coordinators-hear.md).
- **A repository's log has the write.** This is no longer assumed: see [the fix](bugs/old-disks-go-green-beside-the-log.md). Asking the repository before each start was rejected, since a cluster could then not start while its repository is out.

## A second reading

Another model read the arguments again, and asked of each whether some system could do better. The manual now has two tables.

| Fault | Verdict |
|---|---|
| Running nodes are declared lost | It holds if they are most of the coordinators, since nobody is left to arbitrate. For servers alone it is a choice: leases from the coordinators would fence them. `ForkBehindACutIT` shows that both histories are kept. |
| A clock that stops | A choice. Asking a second member for each read needs no clock, and costs every search a round. |
| A held request | It holds only for one that carries no order. A proxy's date, or an index's uuid in its deletion, would give one, and neither is read. |
| Damage to the last copy | It holds only for bytes that exist nowhere else. The recovery reads no repository. |
| Moments in an outage of the repository | It holds only in the limit. [What goes before that](bugs/moments-among-scanned-writes.md) is a choice. |

## The changed tests

The same check read the changes to tests since `7b49efde`. Most turn a 429 into a `noop`, and still assert what is stored. These had lost something, and have it back. The first then showed [a bug](bugs/relay-stays-strained.md).

| Test | Had lost |
|---|---|
| `FaultSimulationTest` | Its workload: a new client changed the faults that every seed draws. The seeds now run with that client and without. |
| `LogStoreTest` | The pin on the format that is written now |
| `Level16MergeTest` | Half its rounds, its entries that come and go, and its limit of 8,000 characters |
| `DeletedIndexLogTest` | The restore without the global state |
| `MovedAliasTest`, from `LongWaitsTest` | The alias that moves while a write waits for a new field |
| `BusyIdTest` | The edit that passes two deletes |
| `HeldUpWritesTest` | Edits across a restart of all members, and a bulk's two writes to an id that a later index has replaced |

Five bugs were then planted in the leader, one at a time, under the 110 cases of `HeldUpWritesTest`, `ReachOfHoldupsTest`, `BusyIdTest`, `ConvoysTest` and `RacingWritesTest`.

| Planted bug | Cases that failed |
|---|---|
| A superseded write is stored | 56 |
| It gets a 429 | 52 |
| Requests within 0.25 s count as simultaneous | 34 |
| A late index is superseded without proof | 18 |
| Later deletes by query are ignored | 9 |

`verify --url` ran for 25 s on three servers and two routers, whose leaders answered 2% of plain rewrites with a false `noop`. It found 48 that nothing had replaced, and exited with 1.
With false ones on the two raced ids alone it found 14, and with none it passed. It cannot tell a false `noop` from a true one if a plain write overlapped it.
