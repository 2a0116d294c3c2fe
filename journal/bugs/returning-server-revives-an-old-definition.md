# A paused server gave a moment an old mapping and old aliases

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to backups.

**How it showed.** While a server was paused, a new field and a switched alias were shipped. The other nodes restarted, and it went on. A moment just before that was restored without either change.

**Cause.** A server dates a change when it hears of it. The others had forgotten this one, so the late date stood, and the log went back to the older definition until then.

**Fix.** A first one dropped the definitions before that of the last round. The late date still stood for a change that was never shipped, and a restart of every node lost such changes altogether. Now each server keeps its [timeline](../timeline.md) on disk, and one that did not answer is asked again.

**Test.** `ShippedLogTest`: `aServerThatHearsLateOfAShippedChangeDoesNotUndoIt` and `unshippedChangesKeepTheirTimesThoughEveryNodeRestarts`.

**Cost.** With a log, each server syncs one more row for each change of a definition.

**Limit.** A change gets a late date if every server that heard of it in time is down when it is shipped.
