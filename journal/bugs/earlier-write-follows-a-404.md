# An outcome that changed nothing was not judged, and left no stamps

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** A given-up write was applied after a later update's 404, 409 or noop. And a held-up update got a `noop` because a later upsert or increment had set its value, so its own upsert was dropped.

**Cause.** The router settled such outcomes with a barrier, which stops only attempts that are already sent. The leader took every noop as in time.

**Fix.** Every outcome of an update goes to its leader as a write that stores only stamps, and is judged as any other. A conflict that a client is told of leaves stamps too. `MissedIds` keeps those of ids that have no row. The second read and `DocumentClient.settle` are gone.

**Test.** `OrderOfArrivalTest.noEarlierWriteFollowsAnOutcomeThatChangedNothing` and `norDoesALaterWriteDecideAnEarlierOutcome`, and `BoundsOfArrivalTest.noWriteFollowsALater404`.

**Cost.** An update's 404 logs an entry, and a conflict rewrites its listing's stamps.
