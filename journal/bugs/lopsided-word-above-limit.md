# A word added to one server's listings went above 1.3x

Status: fixed
Kind: balance

**Found by** `bin/measure-balance two-choice 6 60000 purge lopsided-word`, on an overloaded machine.

**How it showed.** One run in five peaked at 1.333x, and had 2 s above 1.3x with no server stopped. It kept no log, so its own cause is inferred from the runs below.

**Cause.** The word is really above 1.3x, under the promise's third exception: [no move can level it](../../docs/placement.md#stuck-words). With six servers in three zones, a server's groups reach only four others, so 1.2x is the best case.
The groups are laid out at random, and can favour some of those four. We ran the scenario nine times on each of two clusters, with a build that logged every change to the word's count.

| Cluster | Reported peaks | By the servers' own logs |
|---|---|---|
| After `purge`, with a server paused for 0.1 to 0.7 s about once a second | Never above 1.3x | At most 1.297x, and never excused |
| Without either | 1.39x to 1.47x | 1.41x to 1.48x, and excused each time |

On the second, health was read before and after 1,057 reports above 1.3x. It was green and named the word every time, and no server was missing.
For two words that were still above it at the end, we took the listings' groups from a search and tried every set of servers. The best spreads were 1.343x and 1.308x, and the words stood at 1.400x and 1.341x, within an excused word's allowance.

**Wrong guess.** Servers count at different moments, so a report can overstate a word that grows fast. The pauses produced no such reading.

**Two readings in first loads,** 1.309x on 288 servers and 1.32x on 2,000, fit that guess better. Both words had a mean near 33, where one listing is 0.03x.
The first had 43 against 32.86, and a cap of 43 needs a mean of 33.34, which is 1.5% more. The load grew by several percent a second, and a report waits up to 5 s for its servers. So it is enough that the busiest server counted half a second after the rest.
The second needs 2% to 3%, and its busiest server was on the slowest machine, which would count last. Servers were also flapping in that load, so their neighbours' writes went unchecked, and it may have been [real](unlevel-at-a-return.md).
Neither run kept the times of its counts, so this is no proof. `PromiseTest` reads all servers at one instant, and its first loads stay within 1.29x.

**Fix.** Groups now [swap members](outage-leaves-words-above-limit.md), and small clusters are laid out evenly.

The scenarios now say whether health named a word that they found above 1.3x. Reading the code for this found [a real gap](excused-word-loses-its-name-early.md).
