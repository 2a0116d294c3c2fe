# A returning server keeps a checkpoint

**Decision.** A copy that may have writes which its group lacks is kept until the group has answered for it. If any group does not answer at once, the server makes a RocksDB checkpoint of its store, joins, and goes on comparing from the checkpoint.

**Why.** It used to guess which silent groups were safe to pass over, and [each](bugs/newest-disk-returns-to-a-rollback.md) [guess](bugs/return-races-an-empty-restart.md) lost writes.

| Alternative | Why not |
|---|---|
| Wait for every group before joining | A group may be waiting for this server. |
| Have replication spare those copies | Copies, appends, splits and mending all change one, and a group may need this server as its second member. |
| Write the listings to files | That needs as much free disk again, before the server can join. |

**Cost.** The checkpoint shares the store's files, but keeps those that the store replaces, and has about 100 MB of reserves. If `records` is a file system of its own, the checkpoint is [kept inside it](bugs/checkpoint-keeps-the-last-copy-out.md).
