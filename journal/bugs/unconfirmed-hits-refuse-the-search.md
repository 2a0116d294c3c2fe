# When two servers failed under a feed, a search with facets was a 503 and named none

Status: fixed
Kind: other

**Found by** a tester of the fix for [large pages under edits](large-page-outrun-by-edits.md), which caused it.

**How it showed.** Two of five servers were killed while a feed renewed the listings that sort first. 18 searches with a facet, `top_hits` or `collapse` were 503s after 5 s. Plain searches named the servers.

**Cause.** The edits that were under way left hundreds of hits that nobody could vouch for. A round leaves out one page of them, so the rounds ran out.

**Fix.** When they run out and a hit has been unconfirmed, the search goes on for 5 s more without the owners of such hits (`Amendments.omittedServers`), which it names. A round that meets another such hit then removes a whole server.
Reading further ahead was considered, but it has no bound either, and `top_hits` has no spare hits to read.

**Test.** A case of `RunningSearchTest` failed without it, for all four kinds of search. It went when searches came to show the version that they had searched. On five real servers, two were killed four times and frozen four times.
None of about 5,000 searches was a 503, and every facet added up to its total.

**Cost.** Only a search that would have been refused changes. Its answer can lack all the listings of the servers that it names, which was four of five in those runs. Its last rounds use no relays. It is still a 503 if the 5 s more do not suffice.
