# A large page with facets named a healthy server under steady edits

Status: fixed
Kind: wrong answer

**Found by** a tester who checked a record of clients against the promises.

**How it showed.** With 5,000 hits, a sum and 90 edits a second, 2 of 4 searches took 5 s, named a server, and had a sum that differed from their hits'. With 1,000 hits none did. Under faults, 3 of 16,000 pages of about 160 did.

**Cause.** A search is repeated without the hits that were edited meanwhile, for up to 5 s. Each round read the whole page again, so a large one met new edits every time. The answer then had the corrected hits and the uncorrected facets.

**Fix.** A request may show any version that it has read, so it keeps them (`Amendments`). A later round reads only hits that are new, and only an edit of those costs another. From the third round on it
searches deeper and takes in listings beyond the page, which gets it ahead of a feed that renews whatever sorts first. No answer is given from a round whose aggregations counted a hit that was dropped. If the
rounds run out, the search is a 503.

**The same mistake elsewhere.** `top_hits` and `collapse` gave up in the same way, and also at the request's timeout, which now gives the usual timed-out answer. A hit that nobody vouched for left the total but
stayed in the facets, as would an id that came twice. Both now cost a round.

**Tests.** `FacetsIT.aPageOfThousandsAgreesWithItsFacetThoughItsListingsAreEdited`, and `RunningSearchTest.aLargePageAgreesWithItsFacetThoughEveryRoundMeetsEdits` with the five after it.
On four real servers with 6,000 listings and 43 to 12,600 edits a second, all of about 1,100 searches agreed, in 3.3 s at most. They had pages of 10 to 6,000, `top_hits` and `collapse`.

**Cost.** None for a search that needs one round. One with aggregations that meets an unconfirmed hit takes another round. It is refused if new hits keep vanishing before they can be read, as when the first hits live for milliseconds.
`top_hits`, and `collapse` without `inner_hits`, do not read ahead, so a feed that renews their first hits can outrun them sooner.
