# Two machines forgot that their clocks had disagreed

Status: fixed
Kind: wrong answer

**Found by** a tester of backups.

**How it showed.** One of two clocks was five minutes slow for some seconds, while the repository was out for 70 s. A moment with 200 listings was restored with 441.

**Cause.** The clocks were judged when a write was shipped, and a disagreement was remembered for 65 s, in memory.

**Fix.** An entry that is made in a disagreement gets the later of the clocks' times, negated. So the doubt is replicated and stored with it. A new component would have changed the record store's format, and a note on the server would not follow a failover. It takes feature level 17.

**Test.** `WrongClocksTest.aDisagreementIsRememberedThroughALongOutageOfTheRepository`.
