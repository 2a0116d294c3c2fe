# Hiding an edit that is already indexed

**Problem.** With timed edits, an index takes an edit when it commits, and searches must leave it out for up to 200 ms. A server of 600,000 listings has about 400 edits a second, so about 80 are hidden at any moment.
Nearly every frame meets a new snapshot, so whatever a view does for them, it does several hundred times a second.

## Options

| Option | Against |
|---|---|
| Keep old snapshots, and search the one from before the edit | One snapshot has all of a server's groups, whose cuts differ. It would hide new listings and moves too. |
| Index the edit only when it is due | The indexer is what is late. |
| Note the old slot, and have each view look the id up in every segment | The prototype did. That is 80 lookups in each of ten or more segments, for each frame. It was not timed. |
| Filter hits by sequence number in the kernel | Totals and facets come from sets of slots, so every search would pay. |
| **Note the old slot and the present one, and change those bits in a copy of the set** | A view copies 25 KB for each base of 200,000 that has a hidden edit. |

A dead slot stays readable, and every cache of a base covers its dead slots ([known matches](known-matches.md), sights, joint columns). So bringing a slot back spoils none of them.

The indexer finds an id's present slot once, when it makes the next snapshot, and searches the deltas first. It looks again only if a fold has taken the slot elsewhere. So folds know nothing of notes.
A note names its segment by *lineage*, which all views of a delta and all forms of a base share. Two forms of one segment in a view would share their nested objects, and `reverse_nested` would take them for one.

## What cannot be hidden

The view reports the last position whose edits it may show, and safety rests only on that. So the index drops notes whenever keeping them would be hard.

| Case | Why |
|---|---|
| A move after the edit, which the search's map has | The old slot belongs to the old owner's share. That server would show it while the new owner showed the new version. |
| A split that the store has and the indexer has not | The two halves have cuts of their own. Going by the parent's could hide an edit that is due in the child. |
| Over 4,096 notes | Each snapshot and view takes time for each. |
| Replaced versions of over a quarter of the store's room for them | A hit is fetched by version, and the store drops the oldest. |
| A folded segment that notes have kept for 5 s | A group without a leader settles nothing. Notes could then keep a second copy of the whole index. |

## Cost

A throwaway program drove one index of 600,000 small listings in four groups, a third of them served. It made one edit, one snapshot and one view at a time, with the last 80 edits hidden or with no notes, in turns.
The figures are medians of 3,000, in µs, for three rounds after a first. The machine had a load of 50 to 80 on 32 cores.

| Step | No notes | 80 hidden |
|---|--:|--:|
| Index an edit, and make the snapshot | 44 to 45 | 51 to 57 |
| Open the server's own shares of a new snapshot | 3.3 to 3.7 | 12 to 13 |
| Open them again | 0.3 to 0.4 | 0.5 |
| Open them with one covered share | 13 to 19 | 25 to 30 |
| Search for one word | 9 to 12 | 9 to 10 |

At 400 new snapshots a second, that is about 1% of a core. So no copy of a set is kept from one snapshot to the next.

It then deleted 100,000 listings, with a snapshot after each 500, and none of them due. That keeps the notes at their limit. These are medians of 200, over three runs of three rounds.

| Step | No notes | 4,096 hidden |
|---|--:|--:|
| Index 500 deletes, and make the snapshot | 1,600 to 2,500 | 3,100 to 4,300 |
| Open a new snapshot | 23 to 49 | 460 to 1,000 |
| Open it again | 1 | 4 to 8 |

The same work in a tight loop takes 120 µs, so most of it is probably cache misses. Skipping the check for moves when there are none made no difference that showed. A smaller limit would make these opens quicker, and more answers wait.

## Other readers

| Reader | What a cut changes |
|---|---|
| Scrolls and points in time | They already allow for an index that trails the store. But a view is no longer a prefix of the log. So it gives the position of its first hidden edit, for vacancies, and its sequence number, which must not be before the scroll's start. |
| The same, at the first page | A server waits until its index has what its store had. Had it waited for the cut too, each scroll under steady edits would have taken up to 200 ms more. |
| Hits, `inner_hits`, highlights | They are read by version, which the store keeps for 30 s. |
| Suggesters, `_count`, `_stats`, `_cat/indices` | They are searches. |
| Writes by query | They refresh first, and a refresh waits until what it covers is due. |
| Held views | They keep the cut at which they were opened. |
| Statistics, placement's counts | They read the newest versions. No reply's hits or totals come from them. |
