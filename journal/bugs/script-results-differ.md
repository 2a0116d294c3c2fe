# Some scripts gave other results than OpenSearch's

Status: fixed
Kind: wrong answer

**Found by** two testers.

**How it showed.** A stored time lost its microseconds. A map's `empty` was null. A list did not contain the time that it was made of, and a stored time had no `year`. `equalsIgnoreCase(null)` was a 400, and so was removing a number that is too large for a long.

**Cause.** A time became text, with three decimals, as it went into a list or a map. A map's entry was preferred to its getter. Each value that left a map was converted, even if unused.

**Fix.** Times stay times until the script has ended, and are then written with all their digits. `empty` is the getter. A number that is too large can be moved, and fails only in arithmetic.

**Test.** `UpdateScriptTest.itGivesWhatPainlessGives`.

**Cost.** Each scripted update walks its listing once more.
