# Health was green without asking the servers

Status: fixed
Kind: lost data

**Found by** a tester of the manual's caveats.

**How it showed.** A router that was cut off from all servers stayed green. A wait for green returned at once for 1.7 s after a kill, so a script that
replaced one disk at a time replaced all three, and lost every listing.

**Cause.** Health was read from the map, which trails a failure.

**Fix.** Every report of health takes a `RollCall` first. A server answers only once its map names its own run, and the router fetches the newest map
that any has, so a restart shows. A silent server makes it yellow, or red if a group is left with one machine. Before a green, the coordinators are asked afresh too.
Up to 256 servers each is asked directly. Beyond that the tree asks them, so a broken link from the router to one server need not show.

**Test.** `TwoRoutersIT.healthIsNotGreenOnceAServerHasDied` and `HealthTest`.

**Cost.** Health, `_cat/health`, `_cat/indices`, status and metrics each cost a message to every server, shared among requests that overlap, and take up to 4 s while one is silent.
