# `load` stored salaries as dates, or divided them by 1,000

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools, and a tester of the manual's procedures.

**How it showed.** `fullTimeSalary` became a date. One `45,00` turned a thousand values like `40,500` into 40.5, with no note. The note for `45.000` said "read as 45.000".

**Cause.** Names were split into words for dates but not for money, and any word could name a date. One value decided a column and silenced its note.

**Fix.** Both tests split names alike, and words such as `on` name a date only at the end. If fewer than one value in twenty decides for a decimal comma or for an order of dates, `load` stops and asks. The note gives both readings.
The tester's script expects the file with the typo to load, and so ends with a 404: the refusal is right, and names both lines.

**Test.** `InferenceTest`: `aNumberIsNotADateJustBecauseItsNameHasSuchAWord`, `aFewValuesDoNotDecideHowManyAreRead` and `aValueWithTwoReadingsIsAlwaysShownWithBoth`.

**Cost.** A few files need `--decimal-mark` or `--date-order` that did not.
