# A request is bound to its name's meanings, and changes keep their order

Stamps order the writes to one id in one index. Two things lay outside that rule, and each had been patched by a threshold.

- A write goes to a *name*, which can mean another index, or none, by the time that the write is applied. The router looked at the map of the request's arrival, if it was under 5 s old, and at the indexes that it had aimed at.
  So it missed [an index in between](bugs/alias-moved-twice-undoes-later-writes.md), [took a wipe for a swap](bugs/given-up-write-follows-its-alias-past-a-wipe.md), and knew nothing of [a delete that found no index](bugs/write-waiting-for-a-field-follows-a-delete.md).
- A change to the catalog had no date at all. It was dropped if it had lain in a frozen router for 0.7 s, and [undid later changes](bugs/given-up-deletion-erases-the-new-index.md) otherwise.

## Names

`Meanings` notes what each name loses at each change to the indexes, for as long as a request can run. `FormerIndexes` asks them all, and `AbsentIndexes` answers for those with no stored stamps.

| Question | Options | Chosen |
|---|---|---|
| A name has moved | Refuse the write, or ask the old index | Ask. Refusing [cost 21,991 of 60,000 items](bugs/swap-refuses-new-listings.md) in four swaps. |
| The router got a whole map, and so skipped versions | Refuse if the name's index differs, or ask every index that the name can have meant | Ask. Any router that was silent for a few seconds takes a whole map, and an index that loses a name always ends its run of writable versions, so the suspects are few. Past 64 it refuses. |
| Who notes a delete that finds no index | The coordinators, or the id's group | The group. The earlier write is typically waiting because the coordinators are paused. |
| Under what key | The id, or the name and the id | Both. With the id alone, a delete in one missing index would refuse the first write to another. |
| A new leader lacks those notes | Refuse every first write that spans a failover, or tell the followers the date of the last note | Tell them, as for deletes by query. |
| An index is deleted while it has the name | Always refuse, or compare with when the leader learned of it | Compare. A deletion is acknowledged once the servers have it, so the client's next write can meet a router that has not. |

A delete by query with a wildcard or a missing name is kept by the groups too, with those names in place of its query. The deletion of a missing index is not: it must work while a group is down. So a write into an index that another request has just made asks the coordinators.

A delete notes itself and then looks for the index again, while a write makes the index and then asks. So one of the two always sees the other.

**Cost.** A request that was under way when its index was created takes one more commit for each group and slice. So does a delete in a missing index. Any other write reads two volatile fields.

## Changes

A request has an *intent*: a list of *wishes*, each a path in the catalog and a hash of the value that it wants there. It travels beside the command, with the request's age. `Precedence` refuses a command if a later request's wish contradicts one of its own.

| Option | Verdict |
|---|---|
| Keys alone, such as the index's name | Two instances of an application that both put the same template, alias or mapping would refuse each other. Values let them agree. |
| Have the coordinator try the command and compare definitions | Exact, but it would parse definitions, whose trees have [filled its heap](bugs/aliases-fill-the-coordinators.md) before. |
| Keep the intents in the leader's memory, and refuse what is older than the leader | Every change that waits out an election would get a 429. Through the log, each coordinator dates them on its own clock. Only a checkpoint or a merged map hides some. |
| Judge in the state machine | It would need a clock that all leaders share, and a larger checkpoint. |
| Note a request that fails | Only a removal's 404 and "already exists", since clients take those for success. The second wishes only that the index exists, so clients that all "create if missing" refuse nothing of each other's. |
| Answer a late change with a 200, as for writes | Not done. Contradicting changes within milliseconds are rare, and the operator should hear of them. |

A late command is planned again twice. That gives the second creator of an index its usual 400, lets a first write go on into the index that another made, and gets a better date.

A write by query changes no catalog, but rests on what its names mean. If its router has seen any change since it came, it asks with an intent that is judged and not kept. The router alone cannot tell a later swap from an earlier one that it heard of late.

**Wrong guesses.** We first left out writes by query, and a tester's delete emptied the index that a later swap had brought in. And at first the last try allowed for 2% of drift before it called a request surely late. A deletion that had waited 2.6 s then undid a creation from 40 ms after it. The likeliest dates now decide, and drift counts only towards the 0.25 s.

**Cost.** A request that changes nothing now takes a log entry, though no version, and gets a 503 while the coordinators have no majority. An earlier change could be waiting for them.

**Tests.** `MovedAliasTest`, `MissingIndexTest`, `AbsentIndexesTest`, `LateChangesTest` and `PrecedenceTest`.
