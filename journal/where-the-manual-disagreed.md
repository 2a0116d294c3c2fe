# Where the manual disagreed with itself

A review of `2e4dda70` listed 16 such places. Each was to be settled toward the stronger promise, unless that cannot be kept.

| | About | Settled |
|---|---|---|
| 1 | Green beside a named word | Green only if the counts by group prove that no members level it. See [Placement](../docs/placement.md#stuck-words). |
| 2 | An acknowledged change at a router that lacks it | It holds. A 400 stands only once the map is confirmed. A get of an index that was replaced while it ran is a 503, which answers nothing. |
| 3 | No server answered | A 503, unless the search ran out of time. Clients that pass a `timeout` rely on the 200 with `timed_out`, and every server is named in it. |
| 4 | Scrolls at a redefinition | A switch ends those in order of a field too. It can give an untouched listing a sort value, or another one, so the cursor would skip or repeat it. |
| 5 | Scrolls and edits | The stronger: only an edit of its sort values, or of whether it matches, can move a listing between pages. |
| 6 | Late writes | A request that is [delayed before any router](bugs/k4-write-delayed-before-its-router.md) is the same as a new one, so that exception stays. For the rest, see [held-up writes](held-up-writes.md). |
| 7 | A bulk's wait | 120 s from its arrival, everywhere. |
| 8 | Feature levels | The promise starts at level 15, which is released. |
| 9 | First groups | Both pages now say what the code does: 24 at least, and a split below eight for three servers. |
| 10 | Deleting a snapshot | In any order, but not under its own restore, which would lose it. |
| 11 | One failed server | 8 s for a silent one. One that still answers cannot be told from an overloaded one, whose eviction makes the overload worse, so it gets up to 30 s. |
| 12 | What `verify` excuses | No word. A server that is filling is not healthy, as promise 5 defines that. |
| 13 | Full disks | The manual's table is right. Deletes need room too, so they cannot outlast the reserve. |
| 14 | A failed disk write | Both, in turn. The server leaves its groups, opens its store again, and then answers searches and gets. |
| 15 | Forwarding | Only past a cut link. The changelog spoke of the usual way. |
| 16 | A redefinition's switch | [Placement](../docs/placement.md#before-a-drain-or-a-switch) alone says how long it waits. |
