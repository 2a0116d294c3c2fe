# Many moments cannot be restored after faults

Status: fixed
Kind: other

Test: `SnapshotSimulationTest`, which now also replays the moment after every bulk.

Writes were shipped from their leader's memory, with the time at which it had applied them. A restart, a split or a fast load emptied that memory. A scan then found each id's last version, and moments in that period were refused.

| In the simulator | Moments refused | Seeds with any |
|---|---|---|
| From memory | 186 of 730 | 15 of 20 |
| From the leader's disk | 28 of 695 | 3 of 20 |
| Or else from another member's | 32 of 2,731 | 5 of 100 |
| The same, but waiting while the members change | 0 of 1,523 | 0 of 50 |

Now the leader puts its time in each entry, and every member keeps a copy of the entry in the batch that it syncs anyway. What is still refused is a period for which no member has the entries, as after [a long outage](moments-among-scanned-writes.md).

| Not chosen | Why |
|---|---|
| A file beside the store | It needs a sync of its own, or loses its end with the power. |
| Each member's own time | One that applies an entry again after a power loss, or gets it late, would date it after its acknowledgment. |
| Keeping the groups' logs longer | A split and a new copy drop them, and rescues read them. |
| A time on each listing | A scan still lacks the versions that were replaced. |

## Three more faults that the wider runs showed

| Fault | Cause | Fix |
|---|---|---|
| A moment lacked acknowledged writes, and was not refused | Applying is not synced. After a power loss, a leader said that it had shipped everything while those writes were only in its log. | It does not answer while it has unapplied edits and has applied nothing of its epoch. |
| A restore failed with "no such index" | The servers confirmed a router's map before any had heard of the new index. | That router answers 503, and the batch is tried again. |
| A restore left a failed index, since its snapshot had been deleted | The delete came between the restore's checks and the listing of its job. | It looks again once it is listed. A delete that has passed its own check by then can still fail it, as another cluster's can at any time. The index then never opens, and the error names the deletion. `DeletedSnapshotRun` tries that at each step. |
