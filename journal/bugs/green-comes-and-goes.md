# Green came and went while groups changed hands

Status: fixed
Kind: other

**Found by** CI. `BalanceIT` added a fourth server, waited for green, wrote 200 listings, and found yellow.

**How it showed.** A loop that reads health every 50 ms after a server is added saw green for 0.4 s, yellow for 1.2 s, and green again, in 3 of 3 runs. The problem was "1 group is being brought up to date on server-3".

**Cause.** A server hands over four groups at a time. The new one has its share of the listings, and so ends its filling, before the last of them starts. Each handover made health yellow while the new member was copied,
though the former member stays in sync until then, and the group never has fewer than three copies. A drain flickered in the same way. The first guess, the new yellow for unlevel words, was wrong: that is only for redefined indexes.

**Fix.** Green asks for as many copies in sync as a group has members, in as many zones, and a former member's counts. `problems`, `relocating_shards` and `initializing_shards` still show a handover. OpenSearch is green during a relocation too.
Prolonging the filling was considered. It needs a timer to bridge the gap between two handovers, and does nothing for drains.

**Test.** `HealthTest.aHandoverStaysGreenForAsLongAsTheFormerMemberKeepsItsCopy` fails without it. So did `BalanceIT`, which now requires green from the first green to the end of the last handover.

**Elsewhere.** The other tests that assert green run on a first layout, or only wait for it.

**Cost.** None.
