# `load` misread a few odd numbers

Status: partly fixed
Kind: wrong answer

**Found by** a tester of the fixes to search answers.

**How it showed.** With exit code 0, `202401311830` in a date field became a day in 1976, and `20240230` one in 1970. A keyword `0.0000001` was stored as `1E-7`, so a term query missed it.

**Cause.** A number that fitted none of `NumericDate`'s ranges was passed on, and the cluster read milliseconds. Only the router's parser kept a decimal's spelling.

**Fix.** Such a row is reported, unless the number is a year or 0. In hits it stops `--type date`, as seconds do. Rows and definitions are read through `SpelledDecimals`.
An id is still made from a decimal's value, so a feed that an earlier release loaded is replaced and not doubled.

A tester of the fix found that MongoDB's `$numberDecimal` still lost its spelling, which is mended.

**What is left.** A field with a `format` is not checked, though it may end with `epoch_millis`. The check could run for numbers that no other of its patterns reads. That was not tried.

**Tests.** `InferenceTest.aNumberThatIsNoLikelyDateIsNotPassedOnAsMilliseconds` and the four after it, of which the first is a known bug.

**Cost.** Milliseconds before 1979 or after 2099 need a `format` in `--definition`.
