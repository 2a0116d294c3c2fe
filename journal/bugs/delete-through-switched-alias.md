# A delete through an alias went to the index that the alias had left

Status: fixed
Kind: lost data

**Found by** testers of the core and of the clients (also as alias-delete-hits-old-index).

**How it showed.** With a router paused for 0.1 s during a switch, most deletes sent after the acknowledgement got a 200 from the old index. The listings stayed.

**Cause.** A new mapping version is what turns away a router with an alias's old meaning, and the leader's check passed over writes with no source.

**Fix.** The leader refuses any write that asks for the newest mapping and lacks it. Only the test for a mapping that can still be written skips deletes.

**Test.** `WritesTest.aDeleteThroughAnAliasThatMayHaveMovedIsRefused`.

**Cost.** A delete that meets a change of mapping is sent twice.
