# A deep reply loaded as one listing

Status: fixed
Kind: wrong answer

**Found by** a tester who followed up reports.

**How it showed.** A saved reply with its listings five keys deep was stored whole, with exit code 0.

**Cause.** The search for lists stopped at four keys, judged an array by its first element, and missed listings keyed by id if a plain value stood among them.

**Fix.** It looks at any depth and past plain values. `load` stops at objects keyed by id, at a lone object that has lists but no id or title, and at an untitled list inside an object with a title.

**Test.** `TwoReadingsTest.aReplysListIsFoundAtAnyDepth`, `aListIsFoundPastItsNulls` and `anObjectThatMayHoldSeveralListingsIsAskedAbout`.

**Cost.** A few more files need `--rows .`.
