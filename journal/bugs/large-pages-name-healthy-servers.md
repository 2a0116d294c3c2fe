# Many large pages at once came back short, and named healthy servers

Status: fixed
Kind: other

**Found by** a tester of overload.

**How it showed.** 60 clients each asked for 10,000 hits. Half got a 200 that lacked some or all of them.

**Cause.** A whole page had 4 s to be fetched, counting its waits for memory and in the servers' queues.

**Fix.** The 4 s count from the last hit that came. They start again if some ids wait at a server that is answering others, unless every member has refused those.
The search's deadline ends the fetch, with [a 429 or `timed_out`](slow-searches-overload-gives-503s.md).

**Test.** `FetchedVersionsTest.aPageThatKeepsComingIsNotCutShort` and `aPageWaitsItsTurnAtServersThatAnswerOthers`, which fail without the fix.

**Cost.** A page can hold its memory for up to 30 s. A fetch no longer runs past the 30 s.
