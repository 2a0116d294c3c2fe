# A workbook's 2026-0017 replaced the different listing 17

Status: fixed
Kind: lost data

**Found by** a tester, before any release had it.

**How it showed.** An index had one employer's jobs 17 and 18. A sheet of its other jobs, with ids in the format `"2026-"0000`, replaced them with exit code 0.

**Cause.** 0.3.0 read such an id as 17, so `RespelledIds` keeps that spelling for a feed that was loaded before. It took a row for the same listing if half of their texts were equal, as company and city were.

**Fix.** More than half of such rows must equal their listings in every field, or the user must pass `--same-feed`. Otherwise `load` stops before it writes.

**Test.** `LoadUnderRulesIT.anIdsFormerSpellingTakesNoOtherListingsPlace`.

**Cost.** If the first file after an upgrade has mostly edited rows with such ids, the feed's previous file must be loaded again first.
