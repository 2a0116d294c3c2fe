# The run at full size

## The rehearsal

**The question, written before it.** Do the scripts get through every step, and how long does each take: the load, the rates, herding, drift, a loss until three copies are back, the closing of the records, and the checks of totals and facets?
The last large run spent its time on the load, and closed no record. Each machine names its own host, and destroying one has no local likeness, so one machine cannot say. 18 servers are enough to lose two of one zone.

## The run

**The questions, written before it.** On 288 servers that take 40,000 writes a second, with timed edits:

1. What is the highest rate of searches with p99 under 100 ms, or the p99 at 2,000 a second if none holds? Where does the time go?
2. Does every tracked word stay within 1.3x in the real indexes, through herding, a word in 3% of new listings, and the loss of 20 servers of one zone until three copies are back?
3. Are totals and facets right, and do the clients' records keep every promise?

A search's time is that of its slowest server, and a bulk of 200 gives each of 288 servers less than one write, so 48 servers cannot answer these.
We can have about 1,100 cores for 45 minutes. Loading 400M listings would take nearly all of that. So each server holds 200,000, as each of the goal's 2,000 does, which makes 57.6M.
