# The audit log had a task end with a 200 as it started

Status: fixed
Kind: other promise

**Found by** a tester who ran a slow delete by query as a task.

**How it showed.** `ended` was logged with five of six listings yet to be deleted, and nothing later.

**Cause.** The end was logged with the reply. Redefinitions, snapshots and restores had the same fault.

**Fix.** A handler tells its `Audit` of work that outlasts the reply. The reply is then `accepted`, and `ended` follows with the outcome.

**Test.** `ScopedUsersIT.aTaskEndsWithItsPasswordOrItsScopeAndWithNoOthers`.

**Cost.** A virtual thread waits for each such task.
