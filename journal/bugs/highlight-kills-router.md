# One highlighted search ended a router

Status: fixed
Kind: crash or hang

**Found by** a tester of limits and access.

**How it showed.** A search with 100 prefixes highlighted a listing of a million short words, and the router ran out of heap.

**Cause.** Each word got a mark for each pattern, and marks were charged to nothing.

**Fix.** Marks count towards the listing's budget of analysis. Past it, the field gets no fragments, as one that cannot be analysed does.

**Test.** `UnusualTextIT.aListingThatEveryPatternMarksAllOverIsShownWithoutFragments`.

**Cost.** A field with over about 700,000 marks is not highlighted.
