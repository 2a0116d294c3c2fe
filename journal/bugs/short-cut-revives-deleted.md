# A network drop of under 2 s can bring deleted listings back

Status: partly fixed
Kind: lost data

**Found by** a tester of the fix for [a cut-off router](cut-off-router-revives-deleted.md).

**How it showed.** A router is cut off for 1.5 s. Its clients give up after 1 s, and delete their listings through another router. 12 of 125 came back.

**Cause.** `Contact` ends a permit only after 2 s. The leader declines the old attempt as overtaken, and the router makes a new one 1 ms later, before TCP has sent the client's close again.

**Fix.** From 0.7 s without contact, requests are held, and afterwards for as long as TCP can take to send a lost close again. Refusing them so soon would fail writes at every pause of the collector.
Waiting only after a slow attempt was overtaken would have missed a second attempt that was made during the cut.

**Cost.** A router asks the coordinators three times a second. After a stall of 0.7 to 2 s, the writes that it had in hand are not sent again for up to 2.3 s.

**What is left.** A cut of under 0.7 s, and one of under 2 s whose client resets its connection, since no reset is sent twice. To close both, each attempt should carry the time of the part's first unanswered one, and a part that is overtaken since then should be refused.
Leaders would have to remember ids for longer, and a new leader would have to learn them from its log.

**Test.** `ContactTest.afterAShorterCutARequestWaitsAsLongAgainForItsClientsClose`. What is left is
`GivenUpWritesTest.aWriteIsNotSentAgainBeforeACloseThatACutHeldUpCanArrive`, marked as a known bug.
