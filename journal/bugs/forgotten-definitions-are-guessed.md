# A moment whose definitions were forgotten got later ones

Status: fixed
Kind: wrong answer

**Found by** a developer, in the manual's caveat.

**How it showed.** With more changes unshipped than the [timeline](../timeline.md) holds, a moment got a later mapping, and a global state that lacked changes. Once the timeline was full, even a log that kept up could give a moment the next definition of its interval.

**Cause.** The timeline dropped the texts that had begun first, however lately they had ended, and left no trace.

**Fix.** It forgets the oldest changes, and notes the last of them as its horizon. A server sends its whole account to a router that has not heard up to there, and that replaces what the router knew of those times. Where the log has not reached the horizon, the router marks the definitions that it lacks, and stores a gap in the global state. A restore that needs one gets a 400. The gap lists the templates and pipelines at its end, so later moments have the forgotten deletions too. A deleted index keeps its last definition until its writes are shipped. Who had each name is never forgotten, or a [successor's](old-snapshot-hides-a-deleted-successor.md) moments would give the old index.

**Limits.** The refused period starts where the log had stopped, since the time of the first change is forgotten too.

**Test.** `ForgottenDefinitionsTest` and `TimelineTest`.

**Cost.** Those moments are refused. Two marks are new in a repository, from level 16 on. Each server keeps two short rows for each index ever made.
