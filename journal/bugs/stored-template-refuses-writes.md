# A stored template refused every new index after the upgrade

Status: fixed
Kind: other promise

**Found by** a tester of clients.

**How it showed.** A template whose alias had a `more_like_this` of a text gave a 400 for each first write.

**Cause.** [A fix](similar-listings-are-deleted.md) made that query count its words first, and filters were refused for any preliminary search.

**Fix.** A filter is refused only for one that reads listings or expands words, as in `2e4dda70`.

**Test.** `StatedDefinitionsTest.aTemplatesAliasMayShowTheListingsLikeAText`.

**Cost.** None.
