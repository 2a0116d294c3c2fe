# Choosing duties quickly

**Problem.** A profile of the scale simulator with 126 routers had 2% of all its time in `Topology.assign`. For each duty, that hashed every router's name and sorted the routers three times.
It runs on a fan-out's loop whenever the number of owners changes, or a router comes, goes, warms up or is found slow. All routers hear of that together, so all frames wait together, and just when something has failed.

**Method.** One process with 210 routers and 2,000 owners, in which another router turns slow every 200 ms. The figure is the thread's CPU time for each of the last eight of twelve changes, in two runs on a busy machine.

| Option | ms for a change | Against |
|---|--:|---|
| Sort afresh | 18 to 28 | |
| Work it out on another thread | Not built | Routers would switch at different moments, and disagreement makes more frames. |
| **Keep each router's hashes, and pick the best three by one scan each** | 1.4 to 2.9 | 330 kB. The first time still takes 80 to 90 ms of cold code, against 90 to 120. |

Routers of two releases must agree, so the choice is the same as before. `RendezvousTest` compares it with the sorting.
Its effect on a cluster's p99 was not measured.
