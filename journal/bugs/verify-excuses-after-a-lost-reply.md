# `verify` stopped checking superseded writes after one lost reply

Status: fixed
Kind: other

**Found by** a review of the tests.

**How it showed.** By reading. Once a router had died under a racing client, a false `noop` on that id passed until the run ended.

**Cause.** A write with no reply counted as the replacement of any superseded write, however much later. A delete of unknown outcome explained any later absence in the same way. Nor did the replacement have to be the later of the two.

**Fix.** A write with no reply had come by the time that its connection ended, and so excuses nothing that was sent after that. The replacement must have been sent no earlier, within 10 ms. Gets tell the versions of unanswered writes, which are then held to the same order.
Taking new ids after a lost reply would have left the old ones unchecked, so they are kept.

**Test.** `RaceCheckTest.norByOneWhoseReplyWasLostLongBefore`, `norByOneThatWasSentFirstAndHeldUp` and `aDeleteWithNoReplyExplainsNoLossOfALaterWrite`.

**Cost.** Histories are of format 8.
