# A first server that reached no other gave a new index no statistics

Status: fixed
Kind: wrong answer

**Found by** a tester of the core under faults.

**How it showed.** The first server lost its links to the other servers, but not to the coordinators and routers. In an index that was loaded then, every word weighed the same, and a `min_score` counted 0 of 6. A redefinition hung.
Nobody was dealt new caps either, so over half of the writes to 27 servers got a 429, and all writes to 6 once the first was replaced, while health was green.

**Cause.** The root was the first server that answered the coordinators. It counted only its own listings, which were none.

**Fix.** Servers that are in sync with a peer come first, for the root and the keepers of statistics (`Succession`). So the census, redefinitions and tasks move with it.
That alone failed the test, since every question to all servers still began at the first. The same order now picks the head of each subtree.
`TreeTest` and `MirrorTest` had too few groups for most of their servers to be in one, and were given more.

A tester of balance and scale broke that twice: three cut-off servers that shared a group stayed in sync with each other, and only the first 16 servers were candidates.
The root now comes from the largest set of servers that in-sync sets connect. A root that hears no more than half of that set publishes no count, so searches that score a new index get a 503.

**Test.** `SuccessionTest`, and `KeepersTest`'s `aFirstServerThatOnlyTheOtherServersCannotReachCountsNoNewIndex` and `aRootThatHearsFewServersPublishesNoFirstCount`.

**Cost.** The root also changes when it is evicted from all its groups, or several times while a cluster starts, and a list of tasks then waits 24 s. While a live server is silent, each count takes 5 s, and scores trail a load by that much. It took 25 s at first, which the tester's script showed as one flat answer.
