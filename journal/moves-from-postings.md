# Finding the listings to move in the postings, and what gives way

**Problem.** For a hot word, each leader read and analysed its groups' stored listings until it met some with that word. One in a thousand may have it, so a move cost about 55 ms of CPU, at normal priority.

Every member indexes all of its groups' listings, so the leader already has the postings. But placement knows a word only by 56 bits of its hash.

| Way from a key to a term | For and against |
|---|---|
| Ask the counts for its spelling | A server keeps the spelling only of a word that is common there, and the word is hot on another. |
| Probe the dictionary by hash | It works for text alone, since a keyword's key covers its field's name too. It also needs a new lookup in both kinds of segment. |
| **Hash each term of the field, and remember the answer** | Chosen. One pass serves all the wanted words and all of a server's groups, and a base never changes. |

Only listings on the full server that are not known yet are read. Emptying a server still scans the store, since it must find every listing, and so does a leader whose index is being built.

A search that can wait used to rest between reads. It now runs on a thread that gives way, as [folds do](yielding.md#priorities-against-rests), and the rests are gone.

## Measured

- `MoveDriverTest` counts the reads: one for each listing that the index names, and none again.
- All twelve cases on balance hold. The trending word ended at 1.16x.
- `BackgroundWorkIT`: on four servers with 40,000 listings, 3,000 writes moved 0 and 8 listings in two runs, and none was read. We did not see that test fail on older code.
- The gain in CPU for a really hot word was not timed.

## One budget for a machine

| Option | Verdict |
|---|---|
| A pool of tokens that every job draws on | Not built. Rests added nothing to a low priority when [measured](yielding.md#priorities-against-rests), and processes would have to share the pool. |
| **The kernel's scheduler, and `Headroom` for work that shares a thread with writes** | Kept. A test now lists a server's threads, and fails for one at full priority that it does not know. It sees only the threads that a start and steady writes use. |

**Low priority does not cross sessions.** `up` and `start` give each node a session of its own, and Linux's `sched_autogroup_enabled` then shares cores equally among nodes, whatever their threads' priorities.
Two spinning processes on one core, one at nice 10, got 34 and 319 ticks in one session, and 192 and 195 in two. It does not matter with one server for each machine.

We started all nodes in one session instead, and ran 12 servers with 1M listings on 12 cores, at 18,000 searches and 1,000 writes a second.

| | p99 ms, by run | CPU µs a search |
|---|---|---|
| A session each | 421; 1,481; 6,640 | 627; 652; 696 |
| One session | 789; 3,222; 5,763 | 615; 673; 660 |

That load was a wrong guess: it filled the cores, so the runs show nothing. The change is not made until a run below the peak shows a gain.
