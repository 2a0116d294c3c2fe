# Covers, and showing the version that was searched

## The problem

Three indexes take an edit at three moments. Until it was acknowledged or read, an owner could count it and a cover then not, or the other way round.
A group's last member counted whatever its index had. `CountedEditsTest` showed both.

## Options

| Option | Why not, or why |
|---|---|
| Every member waits until its index has every logged edit | In 15% of frames a server lacked one, for a median of 6 ms (four servers, 80 writes a second). At 2,000 servers every frame would wait for 300 of them. |
| A cover waits for the owner's word or lease | Seconds in every failover, which is what covering is there to avoid. |
| No promises: anyone shows an edit 50 ms after its commit, and an owner that lacks it by then waits | It would delete the `Owe` round. But under a bulk of edits all three indexes are up to a second behind, so every search would be too. |
| **The owner goes first, and a cover reads as a get does** | Chosen. Only covers wait, and only for an edit of the share that they cover. |

## The rules

1. An index takes an entry only once two members know that it is committed. So a leader applies after a follower.
2. An owner answers at once, unless it has trailed an edit for 50 ms. It then asks what its peers have promised.
3. A cover that lacks a logged edit learns its fate from a peer, and waits for its index.
4. A cover that has an edit which is not cleared holds its answer, as a get is held. Since feature level 17, its owner can [give way](giving-way.md) instead.

In a random model of one edit, three members, long delays and a freeze, none of 100,000 trials went back. Without rule 1, 2, 3 or 4, it was 219, 531, 7,137 and 12,504.

The model has no evictions, moves or pairs. Building it took more:

| Case | Rule |
|---|---|
| Rule 1 for edits alone | A hit could show a new listing that a get then denied. It holds for every entry. |
| Two maps name two owners of a moving listing | The owner that the edit itself records goes first, and the other acts as a cover. That needs no guess at when the old map is gone. |
| A promise is forgotten when those who made it restart | An owner treats an earlier epoch's edits as a cover does. |
| A pair has no third member to witness a promise | Gets had waited out the silent one's lease, and covers would have too. Both of a pair know of every commit, so one that hears nobody waits for its own index, and the other can pass over it after 50 ms. |
| One server has two editions of an index around a redefinition | The one that is behind waits for what the other has shown. |
| An export read the store without waiting for the indexes | Its pages are held as gets are. |
| A last member | It answers if it led, or was one of a pair, or has no edit in doubt. Otherwise it refuses the shares of those edits, and no others. Showing the edit instead would show a write that is on one disk. |

## Showing the version that was searched

Hits had been confirmed against the newest versions, because a cover could find one that had been shown deleted. An edited hit was scored again. With facets, the router searched again without it,
and counted it in an index of its own. That took five nested loops, and [a feed could outrun them](bugs/expiry-empties-a-page.md).

Under the rules above a snapshot's version was current at some moment of the search, so it can be shown as it is.

| Question | Choice | Not chosen |
|---|---|---|
| What names a version | Its term and sequence number. The term takes the stamp's place in a row of the index, so a row is still half a cache line, and a hit is one byte longer. | The number alone, which a group reuses after `declare-lost`. |
| Where its source comes from | The router's cache, or any member's log, store or memory of replaced versions. | With each answer: 2,000 servers' three hits of 3 kB are 18 MB a search. |
| A member lacks it | It reads the newest, as a get. That also makes every index show the edit or refuse, so the next round cannot find the same version. | Asking the other members first, which needs a new kind of reply. |
| Nobody gives it, and facets have counted it | The search runs again without its server. | Leaving out single ids, which rewrote the plan. |
| Gets | They read the store. | Confirming cached listings, which only gets would still have used. |

`inner_hits` takes two snapshots and keeps its retry, as one more reason for a round. A search is still planned again if the mapping has changed, but within the same deadline.

## What it costs

Four servers, a router and the driver shared three cores of a busy machine, one run each. The processes were barely warm, and the new build has other changes too, so differences under a fifth are noise.
Writes were 1,000 in a row from one client. Searches were `bench --listings 8000 --words 100 --rate 300 --writes-per-second 80`, for 12 s.

| | `ed300521` | `ac6eb232` |
|---|--:|--:|
| A new listing, p50 ms | 7.3 | 8.4 |
| An edit, p50 ms | 6.6 | 6.5 |
| A search, p50 / p99 ms | 48 / 158 | 33 / 142 |
| The same with one server stopped, and warmer | 25 / 128 | 20 / 89 |
| All CPU for each search, ms; and with one stopped | 9.5; 7.9 | 9.3; 7.8 |

Rule 1 puts the leader's applying after a follower's, and adds no message. Not measured: a dead server under a bulk of edits, when every search waits for its covers' indexes.

Beside the expiry feed, 25 s had 19 to 29 searches at first, half of them short. Reading ahead gave 92 and showing the searched version 312, none short.

## What the simulator found

In 600 seeds with the real search service chasing writes, no search went back. Without rule 3 or rule 4, one or two seeds in 20 failed.

Four seeds failed because a frozen relay was not replaced within 500 ms. Earlier faults had left the budget for hedges in debt, and in one a cover's 50 ms had raised the frame's median too.
Letting every silent peer draw on the reserve at once made more false alarms (230 covers in `StutteringTest`, which allows 200). So it does after 250 ms, and the reserve's debt is counted apart.

## The rules as built

| The member's index | An owner | A cover |
|---|---|---|
| Lacks a logged edit | Answers. Once the edit is 50 ms old, it first asks a peer whether others have shown it, and refuses if so. | Learns from a peer whether the edit is committed, and if so waits for its index, for up to 4 s. |
| Has an edit that another's may lack | Answers. | Holds its answer, as in [rule 3](../docs/replication.md#reads). |

An owner follows the cover's rules for edits of an earlier epoch, for a listing that has moved away, and when it hears no peer. A leader knows what is committed without asking, and so does either of a pair.
A member that cannot find out refuses that share alone.
