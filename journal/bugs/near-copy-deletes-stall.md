# Deleting many near-copies can stall on small servers

Status: open
Kind: balance

**Found by** `simulate employer --servers 6 --listings 6000`, once it [ran the real census](../scale-simulator.md#simulate-takes-the-real-census).

**How it shows.** The deletes usually take 4 s. With seed 1, at some commits, they have not finished after 60 s. In one such run the servers had 81, 82, 59, 19, 60 and 82 of a word whose cap was 82, and none had credit.

On four real servers with 3,500 listings, deleting 1,500 near-copies group by group left 221 with a 429 three times running, on green, with a word at 9, 56, 57 and 58.
In another run a request timed out. That is [an earlier bug](stuck-words.md), which `ed300521` had fixed, so it probably returned with [the new gate](../ending-the-collapse-of-writes.md).

**Cause.** Not proved. Credit goes to whoever asks, so the emptiest server can finish first. The copies that are left may then all be in groups of full servers, where no move helps.
A real root should excuse such a word, and name it in health. The root in `simulate` cannot.

**A fix to try.** Give scarce credit to the fullest owner first. Also check that a word whose deletes are parked still reaches `StuckWords`, now that they no longer ask again.

**Test.** `SimulationTest.nearCopiesAreAddedAndDeletedWithinHalfAMinute`.
