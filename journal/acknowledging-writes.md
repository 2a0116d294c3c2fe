# When a write is acknowledged

## The problem

Two targets pull against each other. With one server frozen, writes to its groups may stall for up
to 3 s. Yet its neighbours must answer searches throughout, and a server must refuse a group for
which it might lack a write acknowledged 2 s ago.

In plain primary-backup the leader acknowledges as soon as every member has synced. If it then
freezes, the followers hold entries that they do not know to be committed, and so have not indexed.
Any of them may have been acknowledged. The followers can commit again only when the leader's lease
has ended, at about 2.6 s. From 2.0 s to 2.6 s all members must refuse the group. We found this by
writing the timeline out, before there was code.

## Options

1. **Shorten the lease below 2 s.** The eviction must land before the lease ends, so a peer would
   have to be evicted after well under a second of silence. Later runs saw heartbeats held up for
   520 to 680 ms on busy cores, so this would have evicted healthy servers. Not built.
2. **Index entries before they commit.** Totals could then count a write that is later truncated,
   and the index would need an undo. Not built.
3. **Acknowledge only after every member has applied the entry.** Chosen. It costs one more round
   trip and no more fsyncs. The commit notice had to be sent anyway, so it adds one message per
   follower.

With option 3, an entry that a member has not applied was never acknowledged. That made three other
things simple, which we had not expected:

- The 2 seconds are counted on each member's own clock, from when it released the entry.
- Back-pressure is a member holding its release. It needs no signal of its own.
- A refresh names no positions. It waits for whatever each member has applied.

Acknowledging at commit is one line less in `Leader.acknowledge`. With that line removed, 3 of 97
scenario tests and 3 of 100 fault-simulator seeds fail. It is what makes a lone write slower than
OpenSearch's: two clusters that took turns, 1,500 writes each, had medians of 4.5 and 4.6 ms with the line,
and 3.5 and 3.6 without.

## Other choices

**A new leader does not gather logs.** A commit needs every in-sync member, so any of them has every
committed entry. It leads with its own log and the others truncate. Logs are compared only when the
whole group has restarted, and then the best forms a set of one that the others join as usual. So
there is one way into a set, and not two.

**A set of one commits nothing**, not even locally. Otherwise a reader could see a write that lives
on one disk, and later an older version. The price is that ids with a write in flight stay unreadable
until a second member joins.

**A write in flight when its leader freezes cannot be read for 2.6 s.** We looked for a way round and
found none. The leader must answer at once, or a frozen follower would block reads. So a follower
cannot know whether the old version or the new one was last shown.

## A mistake

At first a new leader answered like a follower until its first commit. But it admits writes while it
waits out the old lease, so every id written in that second or so became unreadable at all members.
Only the entries that it inherited are in doubt. Fixed in 62526be.

## Do the tests notice?

Each row is one planted fault. It was run against the scenario tests in `replication` (97, or 99
for the last two rows) and against seeds 0 to 99 of the fault simulator.

| Planted fault | Tests that fail | Seeds that fail |
|---|---|---|
| No lease check | 8 | 10 |
| No wait for a removed member's lease | 6 | 3 |
| A minority waits only the short lease | 2 | 0 |
| Followers report entries before syncing | 6 | 0 |
| Acknowledging at commit | 3 | 3 |
| No receipts | 7 | 65 |
| No admission expiry | 1 | 0 |
| A follower ignores writes in flight | 1 | 6 |
| Recovery waits for no other holder | 2 | 3 |
| Committing on one machine | 1 | 32 |
| Publishing a generation early | 1 | 3 |
| The router's cache goes unchecked | 1 | 95 |
| A lease is used before its map is known | 1 | 0 |
| A server declared lost counts as stopped | 1 | 0 |

The last but one got past every test at first, and its test was written because of that. Five of the
fourteen get past a hundred random seeds, so the seeds do not replace the scenario tests.
