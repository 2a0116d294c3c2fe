# Paging by a very large long skipped listings or never ended

Status: fixed
Kind: wrong answer

**Found by** a reader of the code.

**How it showed.** With values within 512 of 2^63, ascending pages skipped listings, and descending ones repeated the first for ever.

**Cause.** Cursors and `missing` values were compared as doubles, to forgive JavaScript's rounding of the marker for a missing value.

**Fix.** Only a number outside a long's range is forgiven.

**Test.** `PagingIT.cursorsAreExactForEveryLong`.

**Cost.** None.
