# A heading took the field that a later one spelled exactly

Status: fixed
Kind: wrong answer

**Found by** a tester who followed up reports.

**How it showed.** With the headings `_id,id`, the field `id` held the first column, and a search for the real id found nothing.

**Cause.** Names were given out from left to right.

**Fix.** Exact spellings get their names first, then the other headings, and repeats are numbered last. That holds with no mapping too, so that a second load agrees with the first.

**Test.** `TwoReadingsTest.aFieldGoesToTheHeadingThatSpellsIt`.

**Cost.** Such columns change places in an index that an earlier release filled.
