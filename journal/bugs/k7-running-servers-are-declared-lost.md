# `declare-lost` gives up servers that are only cut off

Status: fixed
Kind: lost data

**Found by** a tester of known bugs.

**How it showed.** Three servers that the router was reading from were declared lost, and up to 30 of 100 listings went.

**Cause.** The command went by the map, and asked nobody.

**Fix.** The router asks directly, and through coordinators, routers and 32 servers, and refuses if the node answers. That takes up to 2 s.

**Test.** `DeclaredLostTest.aServerIsFoundThroughAnotherUntilItStops`.
