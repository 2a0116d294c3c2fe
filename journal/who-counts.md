# Which servers count in the balance

**Problem.** Four testers' cases had one cause. A leader's watch, the bank's teller, the report and a group's candidates each tested a server's state for itself.
A draining server was a candidate, but was in no maximum and claimed no room, so it [took what the others refused](bugs/draining-server-takes-the-crowded-word.md). A server that had been emptied for a full disk was still in every mean, so [no word could be level](bugs/full-disk-starts-endless-moves.md).

**Decision.** `BalanceRoles` gives each server one of three roles from the map alone, and all of those read it. [The manual](../docs/placement.md#which-servers-count) has the table.
The roles go by seats and shares, since the map does not say why a server has lost its groups. That covers a full disk, a laggard that is set aside, and a new server that is low on room, with no case for each.

## The mean during a drain

| The mean is | Verdict |
|---|---|
| Over all servers, the draining one too | At the end of a drain of one of four, every word is at 1.33x. With one of six, the others would have to be within 1.08x of each other. |
| All listings, over the servers that stay | The caps would have room for the whole drain at once. But a server could be at 1.55x of what the five have now, and the glossary's mean would change. |
| **What the servers that stay have** | Chosen. It is the glossary's, and the bank's proof needs no change. |

A leaving server tells the bank its highest counts and acknowledges lowered caps, and pays nothing in. So deletes elsewhere wait until it is under the new cap, and moves take hot words off it ahead of its turn.
Its own deletes need no credit. Leaders leave those out of their claims, so a server of 0.3.0 can be drained beside new leaders.

## Wrong guesses

- The case of the upload still showed, at 1.31x: 573, 612, 556, 653, 606 and 0. It takes the first row's mean. By the glossary's that is 1.09x.
- The diagnosis of the [lapse that never ended](bugs/yellow-for-good-after-a-late-server.md) proposed lowering caps. No cap had to be forced down: the rounding that saves messages was the whole cause.
- Leaders could ignore the mark of a filling and go by the counts alone. But deletes that hollow a server would then suspend the promise on green. So the mark stays, and [only the counts end it](bugs/outage-ends-a-filling-early.md).

## What it costs

Each server reads all groups once more whenever a group changes its members, its leader or its in-sync set. No write or search does. Deletes can wait for moves off a draining server, and an edit on it can wait for its listing to move.
