# A first load stalls in groups of five

Status: fixed
Kind: other

**Found by** recording clients on five servers with `--group-size 5 --groups 2`.

**How it showed.** The first bulk stopped at about 35 listings a server, and the rest got 429s after 10 s, while health was green. Nothing was lost. It happened in 3 of 21 loads, and in none of 23 with three copies.

**Cause.** A server with room for just one more listing refuses one that has other members to try, and tells the bank nothing. The leader insists only when it has asked them all.
It had five asks, so with five such members it never insisted, and nothing pressed the bank for a higher cap.

**Fix.** The number of asks follows the number of members. It is the same as before for groups of up to three. There was then no stall in 41 loads.

**Test.** `PartPlacementTest.aNewListingIsPlacedThoughEveryMemberHasRoomForJustOne`, which failed for groups of five and seven.
