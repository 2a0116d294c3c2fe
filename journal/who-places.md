# Who places a listing

Whoever chooses sees counts that are up to a second old. In a burst of similar listings, everyone
who sees one server as lowest sends it every copy until the next report.

| Who | Verdict |
|---|---|
| Routers | Each needs every server's counts, and sees a fiftieth of the choices. Simulated: the "Routers choose" row in [Placement](../docs/placement.md#simulated). |
| The group's leader | Chosen. It needs about nine servers' counts, and sees all of its groups' choices, so it can add them to the reports. |

A chooser that adds nothing of its own behaves the same wherever it runs, so the simulator models
routers as leaders with a weight of 0. Routers that add their own choices were not built.

## The herding weight

A leader's own choice puts the chosen server ahead of the other candidates by the weight, as if the
other leaders that share that server had chosen alike. 48 simulated servers of 20,000 listings, one
seed, moves on:

| Weight | Peak in bursts | Seconds above 1.3x, of 126 | Moved in bursts | Steady, at the end |
|---|---|---|---|---|
| 0 | 1.524x | 30 | 8,452 | not run |
| 6 | 1.274x | 0 | 1,497 | 1.120x |
| 12 | 1.196x | 0 | 1,235 | 1.133x |

The default is 6, which is what the full-size runs measured, and it leaves little room at 2,000
servers. 12 looks the better trade, but its cost at 200,000 listings a server has not been measured.

## Weighting every word was wrong

At first every word of a placed listing got the weight. For an ordinary word, one sighting says
nothing about what other leaders are doing, and 4 listings on a mean of 32 is a load of 0.12 in pure
noise. On 60 servers growing to 2,000 listings each, the worst word ended at 1.338x, against 1.281x
with no weight. Now only a word that the leader has met three times lately is weighted, and the same
run averages 1.283x.
