# A deletion that was given up at a frozen router erased a later index

Status: fixed
Kind: lost data

**Found by** a tester of the core.

**How it showed.** `DELETE /jobs` lay in a paused router's socket, behind a proxy that hid its close. The client repeated it elsewhere and loaded 100 listings. The router resumed and deleted those.
Changes to aliases, templates, pins and definitions undid later ones in the same way, and so did writes by query and a reindex.

**Cause.** Only writes by id are judged by their dates. The rest rely on a permit, which counted a router's silence only from when the request was read.

**Fix.** Such a request has no permit, and gets a 503, if it has lain at the router for 0.7 s while that was stopped or cut off.

That left a shorter wait, and a pause of under 2 s once the request had begun. So the coordinators now [order changes by when their requests came](../names-and-changes.md#changes).

**Test.** `LateChangesTest`, and `ContactTest.aRequestThatLayInAFrozenRouterIsStale`.

**Cost.** A client that did wait must send it again.
