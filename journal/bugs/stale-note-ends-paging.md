# A second page over several indexes was rarely a 404

Status: partly fixed
Kind: other

**Found by** a tester of recent fixes.

**How it showed.** Two indexes were paged by score, with one write between the pages. After some thousands of versions of the statistics, a second page was a 404.

**Cause.** The cursor's mark is a short hash of each index's version, and is the key of a note that lists them. When two hashes were equal, the older note stayed, and its versions were long gone.

**Fix.** The newer note replaces the older one.

**Still open.** A router trusts its own memory before the keepers'. One that knew the older note, and gave no first page with the newer one, still answers 404.

**Tests.** `KeepersTest.aNewerNoteTakesTheKeyOfAnOlderOne`, and `aRouterThatKnewTheOlderNoteFindsTheNewerOne` for the open part.

**Cost.** A cursor that still holds the older mark gets the newer weights.
