# Facets showed an older version than the hits, and than the client's own edit

Status: fixed
Kind: wrong answer

**Found by** a tester of the manual's caveats.

**How it showed.** With no fault, a `max` gave the revision before the client's own after 117 of 334 edits. A facet added up to more than its total in half of the searches under edits.

**Cause.** Only deletes waited for the index before they were acknowledged. And a hit that turned out to be outdated left the total, but stayed in the aggregations.

**Fix.** Edits wait as deletes do (`Releases`). When a page with aggregations meets an outdated hit, the router asks the servers again without the listings that it read, searches
those versions itself, and adds the two answers (`Amendments`). `top_hits` and `collapse` use the same means, in place of their timed retries.

**Wrong guess.** Just searching again, as was first proposed, meets the next edit. `top_hits` did that, and named three healthy servers when we tested it under steady edits.

**What the first fix broke.** A tester of the fix found three things. The router took in every hit of the page, indexed them again in each round, and did so on the threads that
all searches share: one edit on a page of 1,000 held another client up for 29 s. It cut a facet's values as if all those listings were one server's, so an exact count came out low.
And 20 rounds without a pause were too few against a feed that renews the very listings that sort first. It now takes at most four current listings with each outdated one,
indexes each once, by owner, on two threads of its own, and goes on for 5 s. A large page [could still be outrun](large-page-outrun-by-edits.md).

**Tests.** `CountedEditsTest.anEditIsAcknowledgedOnlyOnceNoMembersIndexShowsTheOlderVersion`, and the first three of `FacetsIT`.

**Cost.** An edit waits for the slowest member's index: milliseconds when calm, and up to 2 s behind a bulk load. A search with aggregations that meets an edit runs twice or more.

The rest is in [facets-trail-an-unacknowledged-edit](facets-trail-an-unacknowledged-edit.md).
