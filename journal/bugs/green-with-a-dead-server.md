# Health was green while a server was dead

Status: fixed
Kind: other

**Found by** a tester of upgrades.

**How it showed.** Once its groups had been copied, health was green, with "Down: server-3" among the problems.

**Cause.** Only the groups' copies decided the colour.

**Fix.** Health is yellow until the server returns or is declared lost, and says so. Creating an index with `wait_for_active_shards=all` waits for the copies, and no longer for green.

**Cost.** Green waits until the dead server is declared lost, which the coordinators [now do by themselves](retired-server-blocks-a-restart.md).

**Test.** `OperatorSignalsIT.aFrozenServerIsReplacedAndRetiredAndDeclaredLostAndThenJoinsAgainByItself`.
