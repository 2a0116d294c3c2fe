# A scoped user's update dropped the empty elements of arrays that it did not touch

Status: fixed
Kind: lost data

**Found by** a tester who compared a scoped user's updates with an admin's.

**How it showed.** With `*.internal` hidden, a change of title turned `"hours": [[9,17],[],[9,12]]` into `[[9,17],[9,12]]`.

**Cause.** Fields were hidden by `SourceFilter`, which is made for display. As in OpenSearch, it drops what is empty from any array that an exclusion reaches into. The update started from that source.

**Fix.** `Hiding` removes the hidden keys and nothing else. Searches no longer add the hidden fields to their own exclusions: the router hides them, and applies the user's source filter again.

**Tests.** `HidingTest` and `HiddenFieldsTest.emptyElementsAreShownAndKept`.

**Cost.** A scoped search that asks for whole sources now carries the hidden fields as far as the router, and its hits are not kept in the caches of excerpts.
