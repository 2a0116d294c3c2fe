# A server that turns slow is relieved late

Status: open
Kind: other

**Found by** a review of `RotaTest`, whose period of grace had been lengthened twice: from 0.26 s to 0.46, and then to 1.06.

**How it shows.** Two of 36 busy simulated servers take twice as long over a frame. Searches take over 60 ms until 0.66 s have passed. With the first version of [relief](../uneven-machines.md), that ended within 0.26 s.
No answer is wrong or partial.

**Cause.** Not proved. The first lengthening came with the rota, which is announced ten ticks ahead. The second came with the fix for storms of spares.
It did not help to free a relay's own covers from the budget, or to keep to the usual rota while a relay is behind.

**Test.** `RotaTest.theyHoldNoSearchUpAfterAQuarterOfASecond` has the first limit, and fails. The test before it holds the present 0.66 s.
