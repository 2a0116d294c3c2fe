# A search showed a hit whose new field its query excludes

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients.

**How it showed.** With no fault, a search with `must_not` on an unmapped field showed a listing that had it, if one bulk mapped another field and then that one. It took 49 and 27 of 200 rounds. The first page of a scroll did the same.

**Cause.** After a change of mapping a search was planned again once. The second plan could be outdated too, and was then run on a listing that had the field.

**Fix.** `NewerListings` looks at every result. If a shown listing was written under a later mapping than the plan's, the search must read the same under the newest, and that listing must still match. Otherwise it is planned and run again. Other new fields cause no further try. The same check follows any search during which the router has heard of a later mapping, since a total or a facet may have counted such a listing. That part comes from reading the code, and has no test.

**Test.** `NewFieldsIT` failed without it, for searches and for scrolls.

**Cost.** Every search compares one number for each hit. One that meets a newer listing is parsed twice more. It is a 503 if ten tries in a row each meet a new field that changes its meaning, as any new field does for a query of all fields.
