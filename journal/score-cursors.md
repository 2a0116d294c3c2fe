# How a cursor by score names its weights

**Problem.** A `search_after` cursor names its term statistics in the spare bits of its score. One of another index, of the edition before, or from before a new field could fit a kept version by chance, up to once in 65,000 times.
The aim was to end that, or to bring it to the odds of a 64-bit hash, and to break no program.

**The bound.** Most clients hold a sort value as a double, and a score is a float, so 29 bits come back. A page must accept 256 kept versions. No hash in those bits does better than once in two million.

| Option | Odds | Why not |
|---|---|---|
| More digits than a double has | As before | Python, JavaScript, Go and Jackson drop them. |
| The score as a string | 2^-64 | It breaks a program that does arithmetic on `sort[0]`. |
| A further sort value in every search by score | 2^-64 | It breaks `score, id = hit["sort"]`, for a fault that takes a misplaced cursor and a rare chance. |
| A cluster-wide register of marks | None, until it wraps | A first page would wait for keepers or coordinators at each new version. Cursors would end when all keepers restart, which they now outlive. At a mark a second, 24 bits wrap in 194 days. |
| Score the cursor's listing again | Low | Not every sort has the id, and an edited listing looks like a foreign cursor. |
| Remember each cursor that was given | None | A replicated write for each search by score. |
| **A further sort value for a search that asks** | 2^-64 there | Chosen, with the three changes below for all searches. |

These were weighed, and not timed.

**The check** is a sort key, `_weights`, since every client can name one, and `search_after` keeps one value for each key. Servers see a keyword that no listing has. The router writes and verifies the value.
It hashes the counts themselves, so a version's number that is used again does no harm.

**Within the score,** three cases ended.

| Case | Before | Now |
|---|---|---|
| A router's first 30 minutes | It tried each mark both as level 16's hash and as level 17's count, so an outdated count could pass as a hash. | The 29th bit says which it is. Such a value lies just below its float, and still rounds to it. The two timers are gone. |
| A redefinition, or another index | Each edition's numbers began at random. | They come from one table. |
| [Lost digits](bugs/rounded-cursor-gets-other-weights.md) | A neighbouring version | Neighbours are spread apart. |

## One table for the cluster

A mark is its version plus 512 for each change of mapping that its search has seen. We meant to give the root one counter, and a new number at each such change, and so to drop those strides.

| Option | Why not |
|---|---|
| One counter, with the strides | Worse than chance. Two busy indexes have close numbers, and their marks differ by a stride or two. |
| One counter, and a new number for each change | A first page waits for the root after each new field. Time is such a change too, so idle indexes would need new numbers for ever. Routers of 0.3.0 still add strides. |
| A block of numbers for each version | Nothing waits, but it needs a second way to read marks during an upgrade. |
| **Numbers as a table, 512 wide** | Chosen. A version owns a run of rows in one column, which are just the numbers that its strides reach. Routers do as before. |

A run has 64 rows more than any index has had changes. An edition takes the columns in turn, so a cursor whose `now` is too old still names no version that its index keeps.

| Where the highest row is kept | Why not |
|---|---|
| The map | A new root would wait for the coordinators. An entry of the registry also counts as a change of the catalog, when maps are merged and backups are dated. |
| The keepers | It is lost with all three. |
| **Every server** | Chosen. It rides on the polls of the sizes, which come before each count anyway. |

A root uses a row about a second before the others hear of it. So the next one skips a run, and up to 255 rows at random.

**Left.** The table has 31,744 rows, so it goes round after about 250,000 versions or 120 changes of root. An index with 1,000 changes of mapping cuts that to 15,000 versions. These are computed.
Older cursors keep the old odds. So do those of 0.3.0, those of an index that has had 64 more changes since its version was made, and one of another index whose `now` is also too old.
