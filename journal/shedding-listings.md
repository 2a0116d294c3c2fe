# A slow server serves less

Every server answers every search, so a machine at half the others' speed halves the cluster's rate. [Covering it](slow-servers.md)
hides a stall, but a lasting deficit would keep its neighbours covering for ever.

| Option | Verdict |
|---|---|
| A weight that the operator sets | Nobody knows that a machine has become slow. Rejected. |
| A weight from a benchmark at start | It misses a noisy neighbour that comes later. Rejected. |
| A weight in inverse proportion to the time per listing | Part of a search's cost is fixed, so shedding would raise that figure and run away. Rejected by reasoning. |
| Steps of a tenth, until the time per search is near the neighbours' median | Chosen (e34aa02). |

The time is on the clock, so waits for a core count. It covers only cheap searches of the server's own listings, which are the same
searches everywhere. There is a dead band from 1.05 to 1.3 times the median, and a server that is nearly idle sheds nothing more, because
each step moves a tenth of its listings.

The promise bounds only the busiest server, so the rule needed no change: a slow server's counts are judged as if it already had the part
that it sheds. Leaders scale the shedding down so that the others serve at most 5% above the mean, which keeps their slack.

## On real processes

Three servers held 90,000 listings, on an overloaded machine. One ran with the quick compiler only, which made a search take 190 to 200 us
against 60 to 90. It took its first step after 20 s, and within 80 s served 27,550 listings against 31,200, with the worst word at 1.12x. That is
near the most that three servers allow. One of the others took a step in error, and took it back 20 s later. The gain in rate could not be told
from the machine's noise.

A server that shared its core with a busy loop shed nothing, at 7,000 searches a second on 20,000 listings, and the rate held. The cause was
not traced: either it searched for under a tenth of its time, or it waited for the core before its searches began, which is not counted.

## On separate machines, and why it is off

On 12 machines of 2 cores with 200,000 listings each (e7c2a4b), no rate held, not even 2,000 searches a second. Every 20 s some servers took a step, and about
29,000 listings moved within two seconds. Search p99 then went from 60 ms to between 250 and 940, writes took up to 2.2 s, and from 6,000 searches a second there were
429s. Servers also flapped: a search's time ranged from 115 to 314 µs while folds ran beside it, and the moves set off more folds.

The guess was that equal searches make servers' times comparable over 20 s. A large fold lasts longer than that. So it is off by default. To be on, it needs moves
paced to a few hundred a second, and a measure over several minutes. Pacing alone [was tried](forty-eight-machines.md#shedding-lost), and was not enough.

It was removed in d6e08f0. The last commit that has it is 79e90df.
