# A facet can count an older version after a get has shown the newer

Status: open
Kind: wrong answer

**Found by** reading the code, while fixing [facets-show-older-versions](facets-show-older-versions.md).

**How it shows.** A get shows an edit once it is committed, and the indexes show it a little later, before it is acknowledged. A client that reads another's edit in between can
then get a total or facet with the older version, if the listing is not among that search's hits.

**Fixes left to try.** A server could hold a search with aggregations until its index has every edit that was in its log when the search came. Or a get could wait until every
member has released the write. Refusing at once is no fix: under steady edits all three members would refuse together.

**Test.** `WritesTest.onceAReadHasShownAnEditNoMemberCountsTheOlderVersion`.
