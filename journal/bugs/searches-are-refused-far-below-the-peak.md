# A few searches are refused at a tenth of the peak

Status: fixed
Kind: other

**Found by** a developer, in [the run at full size](../the-run-at-full-size.md).

**How it shows.** In drift, 288 servers were green, with half of their cores idle. Of 419,674 searches at 2,000 a second, 311 got a 429, "too many searches are waiting". They came a few at a time, in 51 of the 210 seconds. At 8,000 a second without drift none did.

**Cause.** A router's credit goes by the loads that it has heard of in the last 250 ms. A root sends one load for all servers, that of the 37th slowest. A search with `_only_nodes` goes straight to its server, whose own load then stood beside the root's, and of two the router takes the slower.
Drift finds its deletes by such searches, and one of those servers was full. In the run's logs no root's capacity was under 5,948 searches a second, while a router's fell to 513 with no slack. The refusals came at most clients in the same seconds, one or two each.
We had suspected the lane of costly searches, and before that the 29 servers that drift hollows. Neither was it.

**Fix.** The load of servers that a search has named counts only once no search has asked every server for 2 s, or 20 s in the costly lane. So a flood of such searches alone is still shed. It has not run on machines again.

**Test.** `NamedServersTest`. Without the fix, one search of a slow server cut the credit from over 900 searches a second to 6 or less.

**Cost.** None.
