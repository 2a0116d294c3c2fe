# Hibernate Search's mass indexer emptied the index

Status: fixed
Kind: lost data

**Found by** running Hibernate Search 8.1 and Spring Data OpenSearch 2.0.

**How it showed.** The indexer purged 40 listings, got a 400 for `_forcemerge`, and stopped. Spring Data took the 400 for `HEAD /jobs/_doc/1?routing=null` to mean "absent".

**Cause.** Whatever was not implemented was refused, even where there was nothing to do.

**Fix.** `Upkeep` answers such endpoints, and parameters and settings that cannot change an answer are accepted. `routing` on writes is still
refused: it would not be stored, so a later filter on `_routing` would match nothing.

**Test.** `FrameworkRequestsIT`.

**Cost.** None.
