# One rule for waiting

The first release broke 1.3x with every node healthy: 1.46x in a fast load, 1.56x in a delete by query, and 5.1x when a word was added
to 600 listings of one server. Its [gate](waiting-for-balance.md) had a forecast, three levels of patience and two waivers, and let a
write through when patience ran out. A [rising floor](bulk-load-and-filling.md) hid the first load. The cause was that a delete landed
in 0.1 s and a move took seconds, so no wait could be both short and enough.

All figures are from a shared machine with more busy threads than cores. [Claims](claims-on-room.md) have since replaced this rule.

## Making a round short

| Step | Before | Now |
|---|---|---|
| Report | Each second, or each 100 ms in a bulk | 10 ms after a change, while writes wait |
| Plan | On a timer of 1 s | On each report |
| Find a listing | Analyse 100 to 300 stored listings for each move | Test words that the leader has kept in memory |
| Ask to publish | On a 50 ms tick, after a refresh | As soon as every member has applied the batch |
| Publish | Gathered for 100 ms, and then a beat of 500 ms | 2 ms for each server, from 10 ms |
| Retry the write | The router's back-off, up to 250 ms | At the leader, on each report |

These were built together and not timed apart. On the old index, which still had to refresh for each batch, deleting 30% by query took
5.1 s and editing the 600 took 7.6 s. On the new one they took 1.4 s and 4.5 s, in one run each.

A move now counts from its publication, and not from its commit. Counting from the commit would have made rounds shorter still, but the
report would have been level while the indexes were not.

We meant to log an edit's move in the same entry as the edit. That was not built: the edit would be visible on the old server until the
move was published, and a listing that has just moved cannot move back for 6 s, so a wrong guess about the rest of the batch would be
stuck. Instead the leader counts a burst's writes in flight when it plans, and the rest of the batch waits for those moves.

## Two candidates

Both ask whether every word would be within its limit if the worst of what is in flight landed first. They differ in what they assume
of the other leaders. Both are in 7544f1c, as `simulate --method evenkeel --method fixed-credits`.

- **Fixed credits.** Each report shares a word's slack out among the server's leaders, in an order that rotates. A leader uses only its
  part, whether or not the others use theirs.
- **By rate.** A leader takes the others to have the word as often as its own writes do. A burst gets the same shares as above, but a
  rare word that came up by chance may use nearly all its slack.

Six simulated servers of 10,000 listings, three seeds:

| Scenario | By rate | Fixed credits | No waits, one seed |
|---|---|---|---|
| First load | 1.25x to 1.29x, 6.8 to 7.3 s | 1.24x, 16.6 to 18.4 s | 1.63x, 2.6 s |
| An employer's near-copies deleted | 1.21x to 1.26x, 3.4 to 4.6 s | 1.21x to 1.22x, 2.8 to 3.6 s | 1.92x, 0.5 s |
| 30% deleted | 1.25x to 1.27x, 0.9 to 1.0 s | 1.25x, 1.1 to 1.3 s | 1.48x, 0.8 s |
| Steady, 36 servers of 6,000, one seed | 1.29x, 3% of writes waited | 1.29x, 17% waited | |

Fixed credits are nearer to a proof, and a little better in bursts. But a word at the floor has 9 listings of slack and up to 12 leaders,
and every listing has ten such words, so ordinary writes keep waiting for their turn. By rate was kept, and fixed credits were removed in
e34aa02. Their sum survives for the two cases in which nothing tells the rate: a word that is not steered, and an edit that adds few words.

## What each correction gained

| Change | Before | After |
|---|---|---|
| Leaders share the work on a hot word in turns of 250 ms, and take only what is over | 19,063 moves for 18,000 deletes, 1.32x | 4,443, 1.23x |
| A rare word is hot from 1.24x, not 1.20x (27 servers of 6,000, steady) | 6,399 moves | 925 |
| A new listing that does not fit waits, and does not try the other candidates (first load) | 778 and 846 moves, 1.27x and 1.28x, 6.0 s | 301 and 247, 1.26x, 7.7 s |
| Other leaders are taken to have 1.5 times as much in flight, not twice (measured at 1.4) | First load in 7.6 s | 6.1 s |
| One repeat of a rare word is chance, not a burst (27 servers, steady) | 508 of 35,000 writes waited | 234 |

## What went wrong

- **A large delete made its own word unlevelable.** Some groups finished while others still held all their near-copies, until the word
  was in too few groups to spread. A leader served its groups in a fixed order, and one with five groups had the same slack as one with
  two. Now the group that has waited longest goes first, and slack goes by groups.
- **The start of a burst slipped through.** Each leader took three or four writes before the word looked frequent, which six leaders
  could take past a slack of 9. A unit test found it.
- **Moves lower the mean while they land**, because the source can count one before the target does. One live look read 1.31x amid
  3,000 moves, probably for that reason. Moves that only level totals now ask for slack as a delete does.
- **A former owner's counts went negative.** To save a scan, a server did not count a group that it did not own, but then replayed the
  log that took its old listings away. The report said 1.18x while the indexes had 1.32x. `verify` found it (fixed in e3a9bc7).
- **At the floor, 1.29x left nothing for chance.** Both it and 1.3x of 32 allow 41 listings, and leaders that chose alike by chance made
  that 42 or 43. In a first load of 60,000 on 12 real servers, 4 of 114 looks were above 1.3x, up to 1.34x, all at a mean of 32.0 to 32.25.
  The simulator showed 1.28x at most. Stopping words below the floor at 39 left 2 of 542 looks in five loads, each one listing over at a mean
  of 35 to 38. Keeping every limit a whole listing short of 1.3x as well left none of 412 in four loads, which were no slower. A rare word is
  now hot from 1.23x, so that one at its limit is always being moved. This makes an excess rarer, and does not rule it out.
  Setting three deviations aside for the other leaders instead made the simulated load 70% slower.
- **We relearned [an old lesson](when-to-move.md#a-fixed-115x-fights-placement)**: a trigger just under the rule's own drift starts a storm.

## Against the first release

The worst word's peak in `simulate`, with 20,000 listings a server and one seed. The simulator now also reads the ratio between ticks.

| Scenario | Servers | First release | Now |
|---|---|---|---|
| Steady | 2,000 | 1.14x | 1.11x |
| Bursts | 2,000 | 1.27x | 1.18x |
| Rising by edits | 2,000 | 1.17x | 1.17x |
| Hollowing | 2,000 | 1.18x | 1.19x |
| Lost in one zone; at random | 2,000 | 1.15x; 1.15x | 1.22x; 1.22x, before the change below |
| The same | 100 | 1.15x; 1.13x | 1.12x; 1.12x |
| Rising | 100 | 1.13x | 1.11x |
| Expiry | 100 | 1.24x, 196,277 moved | 1.24x, 118,341 moved |
| Added, then drained | 100 | 1.42x, 24 s above 1.3x, 926,670 moved | 1.40x, 11 s, 1,152,367 moved |

At 600 moves a second, a lost server's listings piled up on the survivors of its groups before its successors had their copies. A group
now moves at most 0.5% of a server's listings a second off a lost server. On 100 servers that took the peak from 1.20x to 1.12x, and
the rebuild from 65 s to 82 s. It was not run again on 2,000.

## Which words no move can level

A timeout would have been a waiver again. When a write has waited 0.4 s, the census gathers the word's count in each group and solves a
maximum flow from groups to their members. Only if that cannot leave two listings of room under the limit is the word excused.

## A cheaper census

The census sent 9,000 hashes to every server twice a second, and each server a whole report every second. Now a poll carries only a
list's id. Counts are summed when one listing in 200 has changed or every 10 s, and the list travels as its difference from the last.
A server of 200,000 listings at 20 writes a second reports every 5 s. Words join the list when some server has enough of them, which
replaced the ranks, the nominations and the risers' reviews. Until then their counts ride in that server's reports.

On three servers of 20,000 listings, placement's two threads take 0.13% of a core when idle, and 0.36% at 20 writes a second, by their CPU
time. The first release was not measured in the same way. In a bulk load, the gate and the counts are a fifth of a server's profile samples.

## What it costs

A first load of 60,000 listings takes 13 to 24 s, where hashing takes 8 to 17. Each round lets the words near the floor grow by a few percent,
so the cost follows the logarithm of the size, and has ended by about 20,000 listings a server.

`placement` grew from 4,240 lines to about 5,100, and its named numbers fell only from 99 to 90. The gate itself shrank from 601 lines to
about 360. The growth is in what the release did not have: counting by publication, the words in memory, the flow, and slow servers.
