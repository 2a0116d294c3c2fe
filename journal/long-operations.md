# Tasks and scrolls behind stateless routers

A load balancer sends each request to any router, and routers do not know each other. OpenSearch keeps a task or a scroll on the
node that started it, and other nodes forward to that one.

## Tasks

| Where a task's state could live | Why not |
|---|---|
| On its router, with the router's address in the id | A router would dial whatever address a client wrote, and no router could list all tasks. |
| In the coordinators' map | Every step of progress would be a Raft commit and a new map on every server. |
| In a hidden index, as OpenSearch's results are | Each report would be an fsync on three servers. |
| In the memory of the tree's root, refilled by the routers' reports (chosen) | Results do not outlive both the root and the task's router. |

A task whose router falls silent is shown as lost after 30 s. So that this is true, a background task starts no batch once its reports have
gone unanswered for 20 s, like the holder of a lease.

One wrong guess: a router that did not find a task waited 1.5 s and asked again. A test that killed the root got a 404 all the same, since
the 1.5 s were spent on the dead root. Now the board itself says whether it has been the root for 4 s, and only then is an absence believed.

## Scrolls

A snapshot would show listings whose deletes were acknowledged, which the second promise forbids, and would pin files on every server.
So a scroll is `search_after`, with the id as the last sort key, and its id is the compressed search and cursor. The price is that the
same id gives the same page, so code that ignores the new `_scroll_id` loops. The gain is that a resent request loses no page, where in
OpenSearch it skips one.

`_export`'s scan of the record store would be cheaper for `match_all`, but it cannot filter, and a second way to page was not worth it.
