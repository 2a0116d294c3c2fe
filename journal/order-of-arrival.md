# A late write is superseded, and nobody guesses whether its client is gone

**The problem.** Behind a proxy, a router cannot see that a client has given up. `7b49efde` [guessed](held-up-writes.md): a write that a stall had held up gave way after 10 ms, and any other after 0.25 s.
Each wrong guess was a bug. A write that was only slow undid a later edit, or outlived a delete by query. After a real stall, waiting clients got 429s.
Two tests played the same race, and one wanted the later write kept while the other wanted no refusal.

| Option | Verdict |
|---|---|
| A better guess | Four rounds had added a rule each: stops, silent leaders, slow reads and waits for the coordinators. The two runs look the same, so no rule is right. |
| Refuse every late write after 10 ms | Loses nothing. But of eight clients' updates to one field, 40% are late. |
| Apply every late write, as OpenSearch does | Brings deleted listings back. |
| Thomas's write rule: acknowledge a late write without storing it, if later ones replace it | Chosen. It keeps the later write and refuses nobody. |

We had turned the last down twice, since such a write has no version of its own. It takes the stored one, and a `_seq_no` that no condition can use.
Spring Data with both of its clients, Hibernate Search and the JavaScript client were run through a proxy that got their plain writes superseded, and answered as before.

## What makes it safe

Dropping an acknowledged write is a loss, unless it can be put just before the write that replaces it. So:

- Both writes are plain. A condition on either would have had another outcome.
- The late one surely came before the other was committed, with the clocks 2% apart. The time of logging was tried first, and refused writes whenever a follower had stalled.
- The evidence is in memory, and dated on one server's clock. Stored stamps would do for the order, but the group's clock loses time in a restart, and a truly later write then looks earlier.
- A router says how much later than its date a request may have come. A date that was too early used to cost a 429, and would now lose a write. That can happen to a pipelined request, or if the router stalls while it reads.
- The reply waits for an entry of its own, which follows the other's.

Which of the two is the later is decided by the likeliest dates. With upper bounds, an attempt that lay at a paused leader looked up to 2% of its router's idle time too late, and would have superseded its client's next write.
A stored date also no longer allows for drift, since the write that is judged allows for it over the same time. Counting it twice refused the later of two writes that had both waited 8 s.

## Measurements

Three servers and two routers shared four cores. Eight clients raced for 6 s, once for each cell. Updates had 50 retries. Bulks had 500 of 1,000 ids. The cells are writes with a 429.

| Race | `7b49efde` | First step | Now | Superseded now |
|---|---|---|---|---|
| Indexes of one id | 0 of 1,738 | 0 of 1,434 | 0 of 1,603 | 1% |
| Indexes and deletes | 3 of 2,545 | 0 of 2,229 | 0 of 2,556 | 0.1% |
| Indexes and updates | 0 of 2,826 | 0 of 2,011 | 0 of 1,876 | 0.5% |
| Updates, each of its own field | 0 of 638 | 0 of 439 | 0 of 466 | 0 |
| Updates of one field | 0 of 755 | 0 of 861 | 0 of 922 | 40% |
| The same, with two values | 2 of 423 | 53 of 494 | 0 of 1,731 | 16% |
| Updates of an own field and a shared one | 0 of 784 | 337 of 834 | 0 of 600 | 0 |
| Bulks of indexes | 344 of 85,000 | 0 of 68,500 | 0 of 77,000 | 13% |
| Bulks of updates of an own field and a shared one | 0 of 47,500 | 9,603 of 37,500 | 0 of 31,500 | 0 |

Other work shared the machine, so the totals say nothing of speed.

The first step judged an update as a whole. That refused ordinary races, which two further steps ended:

- **The rest of an update.** Updates that share only a timestamp are neither apart nor replaced. The leader now names the fields that later updates have set, and the router makes the update again without them. The listing ends as if they had come in order.
- **A confirmed noop.** A noop used to settle its id and read again, so it could still fail after the leader had seen it, and could not supersede. It is now a write that stores only stamps. One that loses more races than it has retries goes the old way, since a noop never gets a 409.

Four indexes a second went to one id through two routers, evenly or at random, while a router or one of the three servers was paused for 0.4, 1.2 or 3 s.
With the first step, 2 of 48 pauses had 429s. One was a stalled follower's, which the time of the commit has ended. The other was not traced.
Now none of 54 did, though one write that had begun before its router's pause of 3 s got a 503. In the simulator, 2 of 500 pauses of a server still had 429s.
In both, the leader woke, logged one router's write, and was replaced before the other router's earlier writes came.

## What is left

- A late index gets a 429 after a later update, since the leader does not have that update's values to put on top.
- After a restart of all members, a late write is refused until a later plain one has come. After a mere change of leader it [no longer is](bugs/new-leader-refuses-late-writes.md).
- If the only later write came within 10 ms and 2% of the wait, and was committed at once, the late one gets a 429. Applying it or dropping it would each be wrong under some drift.
- Neither [a given-up reindex](bugs/given-up-reindex-overwrites-later-writes.md) nor [an index's deletion](bugs/waiting-deletion-takes-later-writes.md) takes later writes any more.
- Until the feature level is 17, nothing is superseded, updates name no fields, and new routers tell old leaders that every write is held up. Racing writes then get more 429s, and undo nothing.
