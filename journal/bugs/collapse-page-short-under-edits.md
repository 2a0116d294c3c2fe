# A collapsed page with inner hits came short under edits

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** While sort values were edited, pages of 40 to 160 of 300 groups could come short, and named no server.

**Cause.** One search finds the groups, and a second their inner hits. A group that had fallen behind the page in between left a gap. After 20 tries the page was given with its gaps.

**Fix.** Later tries find up to a page of spare groups, which fill the gaps. If no group follows them, none can be skipped, so one that fell behind may stay. After 20 tries the search is a 503.

**Test.** `FacetsIT.aCollapsedPageIsFullThoughItsGroupsChangePlacesAllTheTime`.

**Cost.** Each later try takes two searches and not one, with inner hits for up to twice the groups.
