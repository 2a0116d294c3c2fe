# A search's working memory, and searches that prove costly

## The problem

At 20M listings on three servers, two ordinary searches ended every server: [averages](bugs/wide-metrics-kill-servers.md) and
[a facet on many keywords](bugs/facet-on-many-values-kills-servers.md). A third, [many phrases](bugs/phrases-on-many-threads-fill-the-heap.md), did so on a small index.
Each time, a heap dump showed arrays that nothing had counted.

A search that outgrew its thread's pools used to wait for one of a few permits, each meant for 70 MB. That had three faults. A facet on 48 bases took a permit, and held a cheap thread while it waited.
The wait ignored the deadline. And each permit could also hold a 16th of the heap, so with a heap of 4.7 GB the 13 permits allowed all of it.

## One account

`SearchMemory` counts what a search takes beyond its thread's pools. The first 2 MiB are free, so a cheap search takes no lock.

| When the shared room is full | Verdict |
|---|---|
| Refuse with a 429 | Sixteen clients with an ordinary facet would be refused, though a second's wait would do. |
| Wait | Searches that each hold a part would wait for each other for ever. |
| Reserve the most at the start | That is the old permit. |
| **Wait, but let one search overdraw** | Chosen. That one always ends. The sum is at most a 16th and a quarter of the heap. |

## Facets on many keywords

| Option | Memory for 6.7M unique keywords | Verdict |
|---|--:|---|
| An object for each keyword that the lead base lacks | About 270 MB | It was this. It stays for up to 8,192, where the others' numbers in the lead are known. |
| An array of counts for each base | 27 MB | It takes that however few listings match. |
| Walk the terms, and count each one's postings | None | It reads every term however few listings match. |
| **Each base's counts as gaps, merged by spelling** | 7 MB | Chosen. |

With the merge, a facet on 3.2M keywords in 160 segments took 0.6 s of CPU in `LargeIndexTest`, on a busy machine. Nothing is kept for the next search, so a facet on 400,000 employers pays that each time.

## Which lane

| Option | Verdict |
|---|---|
| The router guesses from the statistics | They say nothing of a range or a radius, which are the usual filters of such searches. |
| The server moves the plan to its costly threads | The rest of the frame would wait for it. |
| **The server fails the plan, and the router sends it again as costly** | Chosen. It then has the costly lane's credit too, and that lane's requests are never hedged for being stuck. |

The limit of 20 ms counts only after 200,000 steps, so that cold code after a start sends no search to the other lane.

## What lasts between searches

Two caches grow with a server's listings: the sights of bases, which were 100 MB at 20M, and the letters of terms for fuzzy words. The collector may now take both back, as it may joint columns.
A base also used to forget all its sights at the 65th, and each took a look at every slot to make again. It now keeps the 64 that are used most.
