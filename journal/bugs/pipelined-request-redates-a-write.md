# A held-up write took a later date, and undid a later delete

Status: fixed
Kind: lost data

**Found by** a tester.

**How it showed.** A write lay in a paused router while its client deleted the listing, and then brought it back. It did so if a request was pipelined behind it, if it had 160 KB, if the router had no epoll, or if the pause fell inside its TLS handshake. Behind a full pipeline it needed no fault. An index's deletion erased a later write in the same way.

**Cause.** A request was dated by its socket's last segment, or without epoll by its reading. Both are only upper bounds.

**Fix.** `DatedReads` takes the earliest time from the last poll that found the connection empty, and counts a handshake or a backlog as part of the wait. The kernel's date raises it only for a small request that nothing has followed.

**Test.** `DatedReadsTest`, `LastSegmentTest` and `BoundsOfArrivalTest.aPipelinesWritesFollowEachOtherHoweverVagueTheirDates`. No test of the project's pauses a handshake.

**Cost.** An idle router wakes two threads 250 times a second. Large or pipelined requests that overlap others of their ids can get a 429.
