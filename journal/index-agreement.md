# Showing that a search index agrees with the record store

Three bugs left an index different from its store for good, and nothing noticed: [a mended copy](bugs/mended-listings-stay-unsearchable.md), [a second stop](bugs/second-stop-hides-listings.md) and [a split](bugs/split-doubles-and-revives-listings.md).
The [checkpoint](restarting.md#the-checkpoint) caused the first two, and carried the third through every restart.

## At a start, a copy or a rescue

| Way | Verdict |
|---|---|
| A digest in the checkpoint | It shows only that the index is as it was, right or wrong. |
| A digest in each group's state, kept up by every write | A start stays quick. But it is a new stored format, hashes every source on the way to the disk, and must be right in copies, splits, repairs and rescues, where the bugs are. |
| **Delete the checkpoint, and compare every stamp** | Chosen. The code already ran after copies and power losses. It needs no format, and an upgrade mends old damage by starting. |

A stamp is a hash of a listing's id, sequence number, term, mapping version, owner and source. So the comparison does not notice a listing that was analysed wrongly.
The files are still reused. A start does not rest between slices if they were all whole.

One of three servers, each with all of 50,000 listings of 400 words, was restarted twice on each build. The files were cached, and the machine was busy.

| Until it is in all its groups | `2e4dda70` | With the comparison |
|---|--:|--:|
| The indexer's CPU, s | 0.14; 0.14 | 0.57; 0.56 |
| All threads' CPU, s | 2.8; 2.8 | 3.1; 3.1 |

That is 8.5 µs for each listing held. It comes to about 5 s for a server that serves 200,000 and holds 600,000, which was not measured again. Nor was a cold disk.

## At a split

All members split at once. To refuse the halves until they are compared would make searches partial at every split, and to compare on the spot would stall the index's other groups.
A split of a ready group changes no slot, so its halves answer as rightly as the whole did. They go on answering, and an audit follows in slices.

The audit sums the index's stamps, opens a scan, and adds the changes that lie between the two. If the scan's sum differs, the group is reset: refused, compared and mended.
A group that was not ready, or not in sync, is compared before either half answers.
