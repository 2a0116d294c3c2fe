# A second page over several indexes was rarely a 404

Status: fixed
Kind: other

**Found by** a tester of recent fixes.

**How it showed.** Two indexes were paged by score, with one write between the pages. After some thousands of versions of the statistics, a second page was a 404.

**Cause.** The cursor's mark is a short hash of each index's version, and is the key of a note that lists them. When two hashes were equal, the older note stayed, and its versions were long gone.

**Fix.** The newer note replaces the older one. That was not enough: a router that knew the older note trusted its own memory, a keeper could have missed the newer, and a router told no second note under one key within 10 s.
Now a note counts only if all its versions are found. The router tries its own and then each keeper's, and tells a note again if its content differs.

**Tests.** `KeepersTest.aNoteKeepsItsKeyWhenAnotherAsksForIt`, since [a later fix](k13-cursor-gets-other-weights.md) gives the newer note another key.

**Cost.** A cursor that still holds the older mark can get the newer weights. A page that ends in a 404 first asks the keepers for their notes.
