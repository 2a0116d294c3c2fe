# A paused server gave a moment an old mapping and old aliases

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to backups.

**How it showed.** While a server was paused, a new field and a switched alias were shipped. The other nodes restarted, and it went on. A moment just before that was restored without either change.

**Cause.** A server dates a change when it hears of it. The others had forgotten this one, so the late date stood, and the log went back to the older definition until then.

**Fix.** A router that takes over the log drops each index's former definitions until the one in the last round.

**Test.** `ShippedLogTest.aServerThatHearsLateOfAShippedChangeDoesNotUndoIt`.

**Cost.** If no server remembers the last round's definition, the unshipped moments before a takeover get the definition at the takeover.

**Limits,** from reading the code. The late date still stands for a change that was never shipped. Rounds hold no mapping versions, so a definition that was changed and changed back is taken for its first use.
