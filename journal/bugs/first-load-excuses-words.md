# A first load took words that could be level to 1.45x

Status: fixed
Kind: balance

**Found by** a tester of balance.

**How it showed.** 1,200 listings of 500 words on three servers had up to 588 words named as unlevelable, on green, though every listing could go to every server.

**Cause.** A forced move took the first listing that fitted, and filled more caps than it freed. Soon nothing fitted, and after 8 s the words were excused without proof.

**Fix.** Only the counts by group [excuse a word](../excuses-need-proof.md). `Crowding` weighs the room that a move frees against what it takes, and a word that bars every move becomes stuck itself.

**Test.** `StuckWordTest.noTimeExcusesAWordThatSomeSpreadHasRoomFor` and `PlannerTest`. `LeavingServersIT` no longer waits for a false excuse to end, and checks the ratio before and after its drain.

**Cost.** A single write for which no move makes room in 10 s gets a 429, where it used to get a higher cap. On starved cores so did ten writes of this load, so a bulk now waits while moves go on, for up to 120 s.
