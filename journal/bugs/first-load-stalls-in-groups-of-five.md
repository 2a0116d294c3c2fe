# A first load stalls in groups of five

Status: open
Kind: other

**Found by** recording clients on five servers with `--group-size 5 --groups 2`.

**How it shows.** The first bulk stops at about 35 listings a server, and the rest gets 429s after 10 s, while health is green. Nothing is lost. It happened in 3 of 21 loads, and in none of 23 with three copies.

**Likely cause.** `PartPlacement.RETRIES` is 4, and asking five members uses it up before the leader insists. A build whose retries followed the group's size had no stall in 41 loads. It has had no other test.

**Test.** None.
