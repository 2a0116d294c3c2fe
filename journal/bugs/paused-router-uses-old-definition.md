# A paused router counted by an old filter, and refused a valid sort

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** A router was paused while another acknowledged a new filter or field. Afterwards `_cat/count` used the old filter, and a sort by the new field was a 400.

**Cause.** A router learns that it is behind from servers' replies. A search that does not parse asks no server, and `_cat/count` never planned again.

**Fix.** `Replanning` confirms the map before a first 400 stands. `_cat/count` selects from a confirmed map. A get through an alias of several indexes had the same mistake, and confirms too.

**Test.** `TwoRoutersIT.aRouterThatWasPausedHasTheChangesThatTheOtherAcknowledged`, `MovedAliasTest.aSearchThatOnlyTheOldMappingRefusesIsPlannedAgain`.

**Cost.** A bad search waits for a round trip to the coordinators, which concurrent ones share. If neither they nor all the servers answer, it and `_cat/count` are 503s.
