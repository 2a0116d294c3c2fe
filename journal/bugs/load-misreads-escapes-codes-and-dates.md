# `load` misread escapes, codes, zones, calendars and notices

Status: fixed
Kind: wrong answer

**Found by** a tester of feeds, and a run over variants of small files.

**How it showed.** Each of these exited with 0:
- A dump's `depot.\nForklift` kept its backslash, so `forklift` found nothing.
- The grades `5.10` and `5.1` became one number.
- Dates in `EST` became text, so a range compared their letters.
- The Thai `15/03/2569` was stored 543 years ahead.
- A feed's terms of use, and a row of units, became listings.

Three others were refused with the wrong cause: joined files with byte order marks, a list of pages, and a workbook.

**Cause.** A value counted as fitting a type if it could be parsed, and every object or row counted as a listing.

**Fix.** See [the rules and the options](../loading-files.md#values-that-were-read-as-something-else).

**Test.** `BackslashesTest`, `InferenceTest`, `ListingFileTest`, and `FeedsIT.aRowThatIsNowReadOtherwiseReplacesItsListing` for feeds that `7b49efde` loaded.

**Cost.** A table is scanned once more. Amounts that were typed by hand as `12.50` and `13.5`, under a name that says nothing, need `--type`.
