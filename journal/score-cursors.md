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
| A redefinition | The new edition's numbers began at random. | They begin 2^21 past the old edition's. |
| [Lost digits](bugs/rounded-cursor-gets-other-weights.md) | A neighbouring version | Neighbours are spread apart. |

**Left.** Without `_weights`, a cursor of another index keeps the old odds. So does one from before the upgrade, one from before all keepers lost their notes, and one so old that the numbers have gone round: some six redefinitions, or fifty changes of root.
