# Changing a definition in place

To add a synonym, one had to load the index again. The search index is derived from the record store, so a server can build another
beside it, and no listing need be written or cross the network.

## What was chosen

| Question | Chosen | Rejected |
|---|---|---|
| What is built | A second search index of the same kind, which fills by the comparison that follows a restart, with its rests and checkpoints | Analysing listings again within one index: searches would see both analyses meanwhile |
| Where the state is | In the definition, which the map already replaces by compare-and-set | New commands and a new log format for the coordinators |
| Who switches | The tree's root, from the map alone | The router that took the request, whose tasks die with it |
| Which edition a search uses | That of the map version which it names, as for owners. The old one stays as long as its maps do. | A number in each frame, which could disagree with the map |
| Writes meanwhile | They must fit both definitions, and leaders refuse any that was checked before it began | Checking the old alone: one late listing could fail an hour's build |
| A listing that cannot be read | The scan stops at it, so its group is never ready | Noting it and going on: a restart from a checkpoint would forget the note |
| Acknowledgements | They wait for the new index too, in groups that it has finished | A second phase before the switch, in which they begin to |

None of the rejected ones was built. A change that leaves the mappings and every analyzer used on listings alone builds nothing. That
is the usual way to add a synonym.

Term statistics belong to an edition. The root counts the new one's before it switches, and routers fetch them, so no search waits.
Words are counted again after the switch, and writes wait for that.

## Writes that were logged before it began

Such a write was checked against the old definition alone, and a stuck disk can keep it from committing for seconds. At first only two
rounds of "ready" a second apart stood in its way. If it came later, a value of it that did not fit was stored and not indexed.
`LateWritesTest` shows that with a stalled sync, a stalled index and a change of leader.

Now each leader keeps a *cutoff*: the end of its log when it last began an epoch or took a map with new definitions. It vouches for its
group when its map has the redefinition, the cutoff is committed, and its new edition has read that far. The root switches only when
every group is vouched for. No unchecked write can follow:

- What this leader logs after the cutoff, it admits under that map or a later one.
- A later leader has a later epoch, which it can learn only from a later map.
- An earlier leader's entries cannot come after a committed entry of this epoch.

It costs a number for each group in the servers' answers, and nothing for a write. Two other ways were not built. Waiting until a leader's
log is all applied might never end under steady writes. A marker entry in each log would need a new format.

## Runs

All were on one machine of 32 cores with a load of 70 to 100, so the builds rested for most of their time.

| Run | Result |
|---|---|
| `bench` on four servers with 100,000 listings, 150 searches and 30 writes a second. Two rebuilds, and in the second the root was killed and started again. | 96 s and 54 s. Of 28,553 searches none was wrong, stale, partial or refused. The slowest search in the switch's seconds took 64 ms, and the slowest write 2.1 s. |
| `standard` to `english` during a bulk load, on three servers with 160,000 listings | 102 s, of which the load took the first 30. The worst word was at 1.05x just after the switch. A server peaked at 1.7 GB. |
| `verify --seed 11` for 330 s, with one redefinition after another | 30 switches through 27 faults. Every answer was right, but four looks showed a word above 1.3x. |
| The same with seed 12 and other faults, for 300 s | 39 switches through 19 faults. Every answer was right; 18 of 420 healthy looks were above 1.3x, up to 1.93x. |
| That seed for 200 s with no redefinition | 39 of 326 were, up to 2.34x. |

One look in the first of those runs, of 1.65x, was false: a server checked that its counts were exact, then took in the map that began
the recount, and reported zeros. That is mended. The others are no commoner with redefinitions than without, so they were left to placement.
