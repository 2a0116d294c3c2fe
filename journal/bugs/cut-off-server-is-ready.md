# A server that was cut off said that it was ready

Status: fixed
Kind: other

**Found by** a tester of upgrades.

**How it showed.** After 45 s without contact, and evicted from all 24 groups, its `/_evenkeel/ready` was a 200.

**Cause.** It asked only its own last map. The test also held for a server with no groups.

**Fix.** It must be a member of some group, and hold a lease in each.

**Cost.** A new server is ready only once it has its first groups. A server is not ready while it cannot answer for a group because the other members are away.

**Test.** `OperatorSignalsIT.aServerIsReadyOnlyWhileItsGroupsHearIt`.
