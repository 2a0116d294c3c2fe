# Who places a listing

Whoever chooses sees counts that are up to a second old. In a burst of similar listings, everyone
who sees one server as lowest sends it every copy until the next report.

| Who | Verdict |
|---|---|
| Routers | Each needs every server's counts, and sees a fiftieth of the choices. Simulated: the "Routers choose" row in [Placement](placement-runs-0.1.md#simulated). |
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

12 looked the better trade, and that did not repeat on more servers. With the 9,000-word list and the
tie-break, one seed:

| Cluster and traffic | Peak with 6 | Peak with 12 |
|---|---|---|
| 400 servers of 20,000, bursts | 1.279x | 1.263x |
| 400 servers of 20,000, steady | 1.126x | 1.137x |
| 60 servers of 200,000, steady | 1.040x | 1.040x |
| 100 servers of 6,000, steady | 1.279x | 1.284x |
| 100 servers of 6,000, bursts | 1.65x | 1.51x |
| 48 servers growing 2% a round to 3,000, without the tie-break; mean of the last third | 1.268x | 1.276x |

12 gains a little in bursts and loses a little in steady traffic, where it is noise on words that
recur by chance. Neither changes a pass into a miss, so 6 stays.

## Weighting every word was wrong

At first every word of a placed listing got the weight. For an ordinary word, one sighting says
nothing about what other leaders are doing, and 4 listings on a mean of 32 is a load of 0.12 in pure
noise. On 60 servers growing to 2,000 listings each, the worst word ended at 1.338x, against 1.281x
with no weight. Now only a word that the leader has met three times lately is weighted, and the same
run averages 1.283x.
