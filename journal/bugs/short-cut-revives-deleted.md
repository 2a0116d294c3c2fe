# A network drop of under 2 s can bring deleted listings back

Status: open
Kind: lost data

**Found by** a tester of the fix for [a cut-off router](cut-off-router-revives-deleted.md).

**How it shows.** A router is cut off for 1.5 s. Its clients give up after 1 s, and delete their listings through another router. 12 of 125 came back.

**Cause.** `Contact` ends a permit only after 2 s. The leader declines the old attempt as overtaken, and the router makes a new one 1 ms later, before TCP has sent the client's close again.

**Fixes left to try.** A lower threshold would refuse writes at every pause of the collector. Waiting, or refusing, after a slow attempt was overtaken covers this script, but not a second attempt
that was made during the cut, after the newer write. So each attempt should carry the time of the part's first unanswered one, and a part that is overtaken since then should be refused.
Leaders would have to remember ids for longer, and a new leader would have to learn them from its log.

**Test.** `GivenUpWritesTest.aWriteIsNotSentAgainBeforeACloseThatACutHeldUpCanArrive`, marked as a known bug.
