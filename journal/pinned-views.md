# Exact scrolls, on pinned views

A newest-first feed gave 4,566 of 4,666 listings, since 100 were renewed after its first page. A scroll was `search_after` on current values, and held nothing, so it outlived any restart.
The aim was each lasting match exactly once, in its current version, with no fault costing more than it did, and a base for point in time.

## The options

A listing's newest version cannot tell whether it was shown. So something must be remembered: what was shown, or where it stood.

| Option | State | Why not |
|---|---|---|
| Hold each server's index snapshot | The old segments, in memory | It dies with the process, and the members' snapshots are of different moments. |
| Write out the sorted ids at the start | Some 30 bytes for each match: 12 GB for 400M | The first page pays for the whole scroll, even one that is abandoned. |
| Remember the shown ids, and end with the edited ones that were missed | 8 bytes for each hit: 3.2 GB for 400M, with or without writes | It needs a durable, replicated home of its own. Renewed listings come out of order, and point in time has no shown ids. |
| Always keep replaced versions for some hours | A second write of every edited listing | Clusters that never scroll would pay. |
| Log each pin in its group | As below | A cluster that refuses writes could not be read out. |
| **Keep replaced versions while a view is pinned, in the group's copy** | One version for each listing that is edited meanwhile | Chosen. |

It cost little, because a copy of a group already carries every row of its slot, and the batch that replaces a listing has already read it. A split needed ten lines.
The current index still says which listings match and whose they are, so covers, moves and promise 2 needed nothing. The old version only vetoes a hit and gives its place.

A member that was away can replay the log without a pin. Sending pins with the log's entries would have missed the member that is only slow. So any copy that lacks a pin takes one at once, and fetches the rest from a peer.

## What the tests found

`ScrollSimulationTest` and `PinnedViewsTest` found the first four, and a tester the others.

| Guess | What happened | Now |
|---|---|---|
| After 2 s, every index that answers has the checkpoint | That holds only for acknowledged writes. A stalled index showed the version before, and the listing came twice: 1 seed in 210. | `Readiness` |
| An index's position can be compared with the store's | An index is not told of entries that have nothing for it, so pages waited for good. | It asks the feed. |
| The first page counts all that later pages show | A listing that was away for that one search, and came back, pushed another past the total: 1 seed in 210. Counting the old matches instead would part the total from its facets. | The seal |
| A failed disk takes no edits, so it needs no pin | The other members took them. | Only a group whose disks are all out of room goes without. |
| Peers can merge lifetimes by taking the longest | Late word revived a sixth of the finished scrolls. | The latest turn decides. |
| A cursor that goes back can forget all places | A retry and the next page undid each other's work for good. | Places are forgotten only behind all recent pages. |
| A view can go soon after its last hit | The closing, empty page still searched it, and a slow client got a 404. | That page uses no view. |

Of 250 further seeds, one ended a scroll with a 404. Its group had two members: one's disk was failing at the start, and the other was then declared lost.

## Cost

400,000 listings of 40 words on three servers and a router, which shared four cores of a busy host with the client. Pages have 1,000 hits, and each figure is one run.

| Scroll | `7b49efde` | Pinned, at first | With no pass over quiet groups |
|---|---|---|---|
| By `_doc`, no writes | 5.0 s | 7.1 s | 4.7 s |
| By a number, no writes | 3.4 s | 4.0 s | 3.2 s |
| The first page of a small one | 19 ms | 27 ms | 19 ms |
| 2% edited after the first page | 5.6 s, and 27 listings lost | 7.4 s | 5.8 s |
| All edited after the first page | 9.1 s, and 931 lost | 34 s | 29 to 36 s |

In the last row, the second page takes 10 s to analyse the old versions, and the others 55 ms in place of 21. Two thirds of that are cache misses in `Places`, so skipping the decoding of places gained nothing.
An array of ranks for each base would remove them. An ordinary search pays one type check, and a write one look at an empty map.

## The other ways of keeping an old view

The aim was also to replace four of them. A second look, with figures, again found that none is this job. A pinned view keeps *places* for hours, on disk, and shows current versions. The others keep something else, for one request, or for nobody in particular.

| Way | Keeps | On a pinned view |
|---|---|---|
| `ReplacedVersions` | The sources that a running search has found, in memory | Every search would need a view. Opening one takes 20 ms, where a search takes 3.2 ms. One pin that always stands would make edits write 34% more bytes: 1,419 to 1,451 MB against 1,053 to 1,079, with no clear change in CPU. |
| `HeldViews` | A server's index, between the steps of one search that writes have upset | The steps must count and show the old versions. A pinned view counts facets by current values, so the steps would still disagree. It would need a second kind of view, which is what `HeldViews` is. |
| Old maps | Who answers for a share, while a frame is under way | A pinned view rests on them: each of its pages names a map. |
| Cursors' marks | Term statistics, for a client that has opened nothing | Each first page by score would open a view, and nobody would close it. |

The figures are of 150,000 listings of 40 words, on three servers that shared four cores of a busy host. Bytes are of three passes each that edited every listing, and times are medians of 200 requests.
Keeping replaced versions in memory for views too would end a scroll at each restart. A common interface over the four would delete nothing.

What did go is the second way of reading a mark, with its two timers: see [score cursors](score-cursors.md).

The scroll's own machinery is replaced: `UnpinnedCursor`, `DeferredIds`, `ScrollMatches`, `Node.PastCursor` and the index's first sequence numbers serve only level 16, and go when that does.

## Point in time and slices

`Views.open` takes any first search, `Views.in` puts any plan into a view, and places are kept for each search. So a point in time is a `PinnedView` in an id, whose seal is its start. A slice is one more filter.

A page by `from` also needs the places of listings that have left: see [the bug](bugs/point-in-time-by-from-skips.md). On the cluster above, pages of 100 took, in one run:

| Since the start | The first page | The others |
|---|---|---|
| No writes | 22 ms | 10 ms |
| 2% deleted | 375 ms | 33 ms |
| All edited | 6.8 s | 87 ms |
