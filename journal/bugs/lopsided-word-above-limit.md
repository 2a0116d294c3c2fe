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
The readings of 1.309x on 288 servers and 1.32x on 2,000 remain unexplained. The first missed a server and the second was at yellow health, so the promise covered neither.

**Fix.** Groups now [swap members](outage-leaves-words-above-limit.md), and small clusters are laid out evenly.

The scenarios now say whether health named a word that they found above 1.3x. Reading the code for this found [a real gap](excused-word-loses-its-name-early.md).
