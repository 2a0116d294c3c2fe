# An upgrade with little spare disk called sound stores damaged

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** With 30% of a store's size free, which was more than the changelog asked for, the servers ran out of room at their first start. They then set their stores aside as damaged, and had no room for a rescue either.

**Cause.** There were three. The [rewrite at the upgrade](upgraded-store-revives-deleted.md) reported a failed write as a failed read, and two of those count as a bad sector. A server did not start without the rewrite.
And each step of it took a quarter of the blob files by number, which can be most of the bytes.

**Fix.** A rewrite that fails marks a store as damaged only for a failed checksum. The server opens the store again, runs on it as it is, and tries again at its next start.
A step takes a quarter of the bytes, or else one file. The routine collection of garbage takes the same steps.

**Test.** `ForgottenDeletionsTest.aStoreThatCannotBeRewrittenIsUsedAsItIs`. The size of a step is shown only by the tester's script, which needs a small file system.

**Cost.** A step can still need room for one blob file, of up to 256 MiB. Until the rewrite is done, the store keeps its old rows.
