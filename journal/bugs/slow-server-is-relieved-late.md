# A server that turns slow is relieved late

Status: fixed
Kind: other

**Found by** a review of `RotaTest`, whose period of grace had been lengthened twice: from 0.26 s to 0.46, and then to 1.06.

**How it showed.** Two of 36 busy simulated servers took twice as long over a frame. Searches took over 60 ms until 0.66 s had passed. With the first version of [relief](../uneven-machines.md), that ended within 0.26 s.
No answer was wrong or partial.

**Cause.** A server's rest rose only with its overdue *answers*, which were stuck in its queue, and the rota announced it ten ticks ahead.

**Fix.** A slow server also rests by the overdue requests that it still owes, and relays announce five frames ahead. That uncovered a second delay: a spare's drill could reach a server first, and the real request then queued twice.
A drill now follows the answer.

**Test.** `ForecastTest.theyHoldNoSearchUpAfterAQuarterOfASecond`, with its first limit.
