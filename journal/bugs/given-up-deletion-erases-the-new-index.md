# A deletion that was given up at a frozen router erased a later index

Status: partly fixed
Kind: lost data

**Found by** a tester of the core.

**How it showed.** `DELETE /jobs` lay in a paused router's socket, behind a proxy that hid its close. The client repeated it elsewhere and loaded 100 listings. The router resumed and deleted those.
Changes to aliases, templates, pins and definitions undid later ones in the same way, and so did writes by query and a reindex.

**Cause.** Only writes by id are judged by their dates. The rest rely on a permit, which counted a router's silence only from when the request was read.

**Fix.** Such a request has no permit, and gets a 503, if it has lain at the router for 0.7 s while that was stopped or cut off.

**Limit.** A shorter wait goes unnoticed, as does a pause of under 2 s once the request has begun. `ContactTest` has a `@KnownBug` for each. Shorter limits would only narrow the gaps, and refuse more on busy routers.

**Test.** `ContactTest.aRequestThatLayInAFrozenRouterIsStale`.

**Cost.** A client that did wait must send it again.
