# `load` dropped a dump's text `\N`, and loaded a notice that had an id

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes.

**How it showed.** A cell that a dump spelled `\\N` got no value. A feed's first object, `{"id": 0, "legal": "...", "last_updated": 1}`, became a listing. Both exited with 0.

**Cause.** The mark for no value was looked for after the parser had read the escapes, when the two spellings are equal. Any object with an id or a title counted as a listing.

**Fix.** The mark is found before the parser. The first or last object is reported if it lacks an id or a title that all the others have, and has several keys that none of them has.

[A later fix](load-takes-a-notice-or-a-foreign-hit.md) covers notices with both, and those in mid-file.

**Test.** `BackslashesTest.aTextThatLooksLikeNoValueIsKept` and `ListingFileTest.soIsOneAtAnEndThatHasOnlyAnIdOrOnlyATitle`.

**Cost.** None.
