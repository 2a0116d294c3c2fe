# Asking each server for few hits

**Problem.** A page needs ten hits, and every server was asked for twelve. At 2,000 servers that is
24,000 hits scored, encoded and merged to show ten.

| Option | Hits from each server | Against |
|---|---|---|
| All twelve | 12 | The waste above |
| A score threshold from the last time this search ran | About 0 | Helps only repeated searches, and 80% or more are new |
| A threshold from a first round on a few servers | About 0 | A second round trip for every search |
| As many as a server is likely to hold | 7 of 12 servers, 3 of 2,000 | Sometimes too few |

The last was built (8212c8c). Ids are hashed, so the best ten fall on servers as if at random, and a
Poisson tail gives the depth at which some server runs out in under 0.2% of searches. It needs no
memory of earlier searches, works for every sort order, and cuts a page 10,000 deep to under 1,000 hits
from each of 12 servers.

The guess is checked, not trusted. The merge ends the list at the earliest last hit of any server that
may have more, and a page left short is searched again in full. The same rule holds at a relay. The test
puts all the best hits on one server.

The counts above are arithmetic. [A threshold was later timed](kernel-as-index.md#a-threshold), and lost.
