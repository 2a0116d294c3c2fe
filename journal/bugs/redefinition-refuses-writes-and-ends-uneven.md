# A redefinition refused single writes, and switched at 1.45x

Status: partly fixed
Kind: balance

**Found by** a tester of balance.

**How it showed.** Making a field of 500 words searchable on four servers refused up to five single writes, and named over 300 words.

**Cause.** Chance put hundreds of the new words over their caps. No listing then fitted anywhere, as a write or as a move, until the words were excused. The switch took excused for level.

**Fix.** `Gridlocks` waives the new edition's bounds until under four words are over them. Each group then makes only its best move, every 400 ms. A searched edition that stands still gets the same waiver for moves alone, on yellow.

**Failed attempts.** Within the caps, moves stopped for good after 123, with 250 words stuck. With the waiver and any move that helped, leaders undid each other at 200 moves a second, and as many stayed stuck. Best moves level it in about 700.

**Test.** `GridlocksTest`, `PlannerTest.inAGridlockTheMoveThatHelpsMostMayPassACap` and `RedefinedWordIT`. Open: `BalanceLimitsTest.longListingsAreWrittenWithinASecondWhileTheirWordsBecomeSearchable`.

**Open.** Around the switch many words are near their caps, and a single write can wait: up to 3.7 s in one run of the case, and 10.7 s on starved cores. In the simulator, where computing takes no time, one waited 1.9 s.

**Cost.** The switch waits for real levelling. `Orders.waivers` is new at feature level 16.
