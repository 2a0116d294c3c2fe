# The promise in a first load, and while a server fills

This is the first release's design. [One rule](one-rule-for-waiting.md) has replaced its waits and its rising floor.

A green cluster was above 1.3x in two cases: 2.11x on six servers while empty ones filled, and 1.5x
to 1.7x early in a bulk load.

## An empty server

When a quarter more servers join, every mean falls by a fifth before one listing can move.

| Option | Verdict |
|---|---|
| Leave new servers out of the mean | The report would look level and an audit would not. Rejected. |
| Yellow whenever a word is above 1.3x | Makes the promise true by definition. Rejected. |
| The coordinators end the state when their handovers end | They know no counts, and a group that only grows has no handover. Rejected by reasoning. |
| A flag in the map, which the census root clears from the totals | Chosen (495fcce). |

The flag is also set when a server is marked down, because one that returns after an hour of writes
is as empty as a new one. It ends on totals alone, or when the server stops gaining, so it also ends
under hashing, where nothing levels totals.

## The first moments after an outage

Totals alone were not enough. In two runs of `verify` at `15e4df3`, 36 minutes each, 8 of 1,205 looks at a green cluster
found a word above 1.3x. All four spells began as health turned green, with moves already lowering the word.

| Outage | Worst | Cause |
|---|---|---|
| Two servers killed, and their groups re-placed | 1.50x | The totals were level before the words, which were falling from 1.73x. |
| A replica restarted, and then its leader killed | 1.31x | The same, from 1.56x. |
| A disk full for 2 s | 1.32x | Deletes passed without waiting while the server was out of sync. It was never marked down, so it did not fill. |
| A storm of faults, with a coordinator restarting | 1.33x | Probably a wait that ran out. |

| Option | Verdict |
|---|---|
| Make writes wait during an outage too | Built earlier, and removed: little can move then, so bulks waited 10 s for nothing ([waiting](waiting-for-balance.md)). |
| A longer fixed pause before green | The time needed depends on the outage, and every restart would pay the worst. Rejected by reasoning. |
| A server that rejoins a group fills too, and filling lasts while the worst word is above 1.29x and falling | Chosen. |

This makes no word level sooner. It stops health from calling a recovery finished before it is. Unlike "yellow whenever a
word is above 1.3x", it leaves the promise open to failure: only an outage starts the state, and ten seconds without progress end it.

## A first load

The guesses were a stale word list and a late first census. Both exist, but neither is the cause. A
word with a mean of 32 has room for 9 listings more, and the rule uses 8 of them with fresh counts.
What matters is how much the cluster grows between two rounds of reports. Simulated with no moves, the worst
word's mean from 1,000 to 3,000 listings a server:

| Growth a round | 4 servers | 48 servers | 48, by the sum | 48, weight 1 |
|---|---|---|---|---|
| 2% | 1.20x | 1.27x | 1.24x | 1.26x |
| 10% | 1.40x | 1.46x | 1.45x | 1.46x |
| 30% | 1.53x | 1.65x | 1.67x | 1.68x |
| 100% | 1.59x | 1.60x | 1.55x | 2.08x |

No rule or weight helps. And one bulk of 1,000 into four servers of 100 is 250% in one round.

| Option | Verdict |
|---|---|
| Pace the load to 3% a round | About 150 rounds from 32 to 3,000 listings a server. At 100 ms a round, a first load of a few thousand listings would take 10 to 20 s, in parts of 1 to 20 writes. Estimated, not built. |
| The router places the first listings | Exact with one router, blind with two. Rejected by reasoning. |
| The floor leaves out the last 15 s of growth, and moves level the load meanwhile | Chosen (a4a0c61). |

**This narrows the promise and does not cure the excess.** The words are as uneven as before in those
seconds, and are not called tracked. The floor depends on counts of listings alone, is within a few
percent of 32 in ordinary traffic, and the report gives the ratio under the fixed floor beside it.
Three first loads on real local servers, on two busy cores:

| Servers | Listings | Load took | Tracked words' peak | Peak with the floor at 32 | Under 1.3x, after the load |
|---|---|---|---|---|---|
| 4 | 6,000 | 14 s | 1.26x | 1.75x | 2 s |
| 6 | 12,000 | 14 s | 1.26x | 1.51x | 4 s |
| 6 | 36,000 | 26 s | 1.27x | 1.58x | 4 s |

It is not enough on a cold, saturated cluster, which loads in fits: a pause of 15 s brings the floor
down, and the next 16,000 listings land at once. On 108 servers tracked words reached 1.50x, and were
above 1.3x for 6 s of 343. With the floor at 32 it was 1.80x and 49 s. That was at 001d629, on slow virtual machines;
[Placement](placement-runs-0.1.md#balance) has later loads.

One of those slowed from about 10,000 listings a second to under 3,000 for 40 s, a little past half way, while 2,800
listings moved. The worst word was at 1.15x then, so the trigger had probably dropped from its bulk-load level. It was not traced.
