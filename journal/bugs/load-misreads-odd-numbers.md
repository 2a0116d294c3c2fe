# `load` misreads a few odd numbers

Status: open
Kind: wrong answer

**Found by** a tester of the fixes to search answers.

**How it shows.** With exit code 0, `202401311830` in a date field becomes a day in 1976, and `20240230` one in 1970. A keyword `0.0000001` is stored as `1E-7`, so a term query misses it.

**Cause.** A number that fits none of `NumericDate`'s ranges is passed on, and the cluster reads milliseconds. Only the router's parser keeps a decimal's spelling.

**Fixes left to try.** Report such a row, and read rows through `SpelledDecimals`. None was tried.

**Test.** `InferenceTest.twelveDigitsInADateFieldAreNotPassedOnAsMilliseconds` and `aDecimalKeepsItsSpelling`, marked as a known bug.
