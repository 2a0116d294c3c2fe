# When to move a listing

Edits and deletes bypass placement, so some listings must move. A move costs about as much as a
write, and finding one is dearer still: the leader analyses stored listings until it meets the hot
word, which for the rarest tracked words takes 100 to 300 tries.

The first design moved whenever a steered word passed 1.15x, picking listings that lowered the sum
of `exp(15 * load) / mean` by 30% (df74b9b).

## A fixed 1.15x fights placement

The first simulation, of 210 servers, had not finished loading after four minutes. On 60 servers
growing to 2,000 listings each (120,000 in all):

| Moves | Moved | Analysed | Worst word, mean of the last 60 s |
|---|---|---|---|
| None | 0 | 0 | 1.25x |
| From 1.15x and 7 listings over | 56,796 | 3,331,960 | 1.25x |
| From 1.15x and 8.5 listings over | 48,995 | 1,683,347 | 1.25x |
| From 1.26x, with the herding weight below | 4,474 | 62,925 | 1.26x |

The rule steers only a listing's worst word. So every word drifts up to the load of the rarest
ones, about 10 listings over the mean, and a cluster with words at the floor has hundreds of
(server, word) pairs past 1.15x when all is well. A move below that level cures one pair and
disturbs a hundred words on two servers.

The trigger is now 10 listings over the mean of the 5,000th word, held between 1.15x and 1.27x. On
24 servers growing to 12,000 listings each, 9 listings moved 8,804 and 10 moved 2,375, for the same
worst word (1.149x and 1.152x).

Sharpness 30 replaced 15 because it finds a move in about half the tries (74 against 149 near the
floor), with the same worst word. Both are dear, so a pass that finds nothing starts a rest that
doubles up to ten minutes, or until the load rises.

## Moves herd too

Weighting a pending move on its hot words only looked tidy, and pushed the totals from 1.11x to
1.29x: twelve groups all corrected the same total. Weighting every word made phantom excesses
instead. Now a move weighs 12 on hot words and on words that recur, and 1 on the rest. A source is
judged by the lower of its report and the leader's estimate, and a target by the higher, so a guess
can stop a move and never start one. In steady traffic under 1% of moves are of a listing that had
moved before.

## Not during a bulk load

Loading 240,000 listings into 12 real servers moved 42,000 of them, most between 1.15x and 1.28x,
where growth alone would have cured the word. While the cluster grows by more than 0.4% a second,
the trigger is now 1.27x. Loading 2,040,000 into 102 servers then moved 19,000.

## Filling and draining

With a quarter more servers, every old one is at 1.25x in every word, and hunting for words is
pointless. So only a word's excess on top of a server's total counts there, and totals more than 6%
apart are levelled with any listing that lowers the smooth worst load. The ratio still passes 1.3x
when empty servers join, because the mean falls at once. Leaving them out of the mean would have
hidden that from the report and not from an audit, so they are counted.

Draining ran at 30 moves a second per group, on the assumption that twelve groups would go at once.
The coordinators hand over four at a time, and a server with 4,000 listings took 66 to 139 s. The
pace is now 100.

## Storms of moves

After 20 of 102 real servers were lost in one zone, moves went on at about 550 a second for ten
minutes: 1.17M for 240,000 lost listings. The first guess was that the survivors were in 29 groups
while a pending move weighs only 12. The simulator did not reproduce it.

It appeared by accident, when the trigger was lowered to just under where the rule leaves the rarest
words. Every move changes a hundred other words on two servers, which other leaders cannot see for a
second or two. Past about 2% of a server's listings in that time, moves make hot words faster than they
cure them, the pace goes to urgent, and the storm feeds itself. Steady traffic, 5,000 listings a
server, a trigger of 1.24x, 66 s:

| Servers | Change | Peak | Moved | Moved again |
|---|---|---|---|---|
| 96 | None | 1.49x | 637,169 | 368,465 |
| 96 | The tie-break of [the load rule](load-rule.md) | 1.28x | 15,873 | 381 |
| 48 | None | 1.35x | 53,097 | 9,483 |
| 48 | A batch relieves at most 1 in 600 listings | 1.31x | 21,058 | 1,345 |

Both changes were kept (a4a0c61). The real cluster was in the same position: at 12,000 listings a
server the trigger is about where the rule leaves the rarest words, and saturated machines made its
reports older. That is an inference, since the run was not repeated at 102 servers. With both changes,
losing 4 of 24 real servers of the same size moved 57,465 listings for 48,000 lost, and moves stopped
8 s after the groups were whole.

## Disk after many moves

Servers had reached 470 MB after that storm. A move rewrites the whole listing in all three record
stores, because its owner is in the same value, and the old value stays until 64 MB or a quarter of
the store is garbage and a compaction reaches it. So the growth follows the number of moves, and the
storm was its likely cause. On 24 servers, about one move per listing took a store from 54 to 98 MB, and
its indexes from 20 to 24 MB. The store's layout was left as it is.

## Moves on overloaded machines

At first nothing slowed handovers when a machine had no CPU left. At 001d629, 108 servers ran on 18 two-core
virtual machines. Adding 27 set off evictions and took 919 s; 5,015 of 9,639 searches were incomplete, and
p99 was 41 s against 187 ms before. Bursts at 2,050 writes a second reached 1.70x, for 8 s of yellow, and a
riser took 10 s to be steered. On 24 servers with ten shared cores (346cc23), filling and draining raised
p99 2.6 to 3.6 times. Copies and moves now [yield to searches](../docs/placement.md#yielding-to-searches).

## Earlier figures

Before the tie-break, 2,000 simulated servers peaked at 1.29x in bursts, 1.19x in hollowing and 1.17x
after a zone's loss. On 102 to 108 real servers with a 6,000-word list: bursts 1.27x, a zone's loss
1.28x with three copies again in 283 s, and adding and draining 1.38x with 2.47M moved and no wrong answer.

The first test of what balance buys used an exact phrase and ten hits, and found no difference at any
size. The kernel caches a phrase's matches, so the work did not depend on their number.

## When moves hold off

A leaving or lost server's listings move once its successor has its copy, so that each moves once. Others cover for a lost one until then.
While a lost server's listings are placed, or a load adds 0.5% to the listings every 2 s (15 s beyond 24 servers), placing levels the words, and only a stuck word starts other moves. So it is for the words of a burst of new listings.
An id that comes back before its delete is published, or within 6 s of a move, keeps its owner, since a search may still find the old listing.
