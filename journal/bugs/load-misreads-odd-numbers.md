# `load` misread a few odd numbers

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to search answers.

**How it showed.** With exit code 0, `202401311830` in a date field became a day in 1976, and `20240230` one in 1970. A keyword `0.0000001` was stored as `1E-7`, so a term query missed it.

**Cause.** A number that fitted none of `NumericDate`'s ranges was passed on, and the cluster read milliseconds. Only the router's parser kept a decimal's spelling.

**Fix.** Such a row is reported, unless the number is a year or 0. In hits it stops `--type date`, as seconds do. Rows and definitions are read through `SpelledDecimals`.
An id is still made from a decimal's value, so a feed that an earlier release loaded is replaced and not doubled.

A tester of the fix found that MongoDB's `$numberDecimal` still lost its spelling, which is mended.

Another found that a field with a `format` was not checked, though the one guessed from `2024/01/31` ends with `epoch_millis`. Now a number there is reported unless it is 0, likely milliseconds, or
fits an earlier pattern (`MixedFormat`). Tools share no code with the cluster, so `load` tries those patterns itself.

**Tests.** `InferenceTest.aNumberThatIsNoLikelyDateIsNotPassedOnAsMilliseconds` and the five after it.

**Cost.** Milliseconds before 1979 or after 2099 need the `format` `epoch_millis` alone, or must be written as dates.
