# A collapsed page kept the gaps of an outage that had ended, and named no server

Status: fixed
Kind: wrong answer

**Found by** a tester of the core under faults.

**How it showed.** With `inner_hits` and a feed of new listings, a full page lacked listings that never changed and sorted first. It showed at the end of 7 of 12 outages of a group.

**Cause.** Under writes a search settles for the groups that an earlier one found. That one had been partial, and only the last one's missing servers were named.

**Fix.** It settles only if the last search names every server that the earlier one did. Otherwise it looks for the groups again (`ExtraHits`).

**Test.** `CollapsedPagesTest.aCollapsedPageKeepsNoGapsOfAnOutageThatHasEnded`.

**Cost.** One more try as an outage ends.
