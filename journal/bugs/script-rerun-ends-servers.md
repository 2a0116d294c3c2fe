# An update script ended two of three servers

Status: fixed
Kind: crash or hang

**Found by** a tester.

**How it showed.** A scoped user sent one script four times at once. On a branch that only the leader's second run reached, it stored the last instant that Java has. The leader exited, and so did the next.

**Cause.** Storing that time throws a `DateTimeException`. `Rerun.on` caught only `ApiException`, and runs on the leader's loop.

**Fix.** `ScriptException.guarding` makes whatever a script's translation or an update's run throws into that request's 400. `Rerun.on` sends the write back to its router on any exception.

**Test.** `RerunTest`, and `UpdateScriptTest.anyFailureIsTheScriptsOwnAndShowsNoValue`.

**Cost.** None.
