# One bad bit dropped a returning server's checkpoint

Status: fixed
Kind: lost data

**Found by** a tester of [returning servers](../returning-servers-keep-a-checkpoint.md).

**How it showed.** A lost server returned in an outage, and a bit of its checkpoint went bad. None of its 400 listings was set aside, and health was green.

**Cause.** The checkpoint was opened with no rescue, so an empty store took its place and had nothing to compare.

**Fix.** It is rescued as the server's own store is.

**Test.** `LeftoversTest.aDamagedCheckpointIsRescued`.

**Cost.** A rescued checkpoint shares no files with the store. `uncompared-N.damaged-1` stays until it is deleted.
