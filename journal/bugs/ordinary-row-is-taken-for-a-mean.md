# An ordinary listing with an empty cell was taken for a row of means

Status: fixed
Kind: other promise

**Found by** a tester of [the rule for totals](totals-under-an-unknown-label-load.md), before its release.

**How it showed.** A table had 201 jobs, most with one opening, and one without a salary. As the last row that job was reported and left out. As the first it stopped the load. 0.3.0 loads them all.

**Cause.** A number counted as a mean if the mean rounded to it, as 1.15 does to 1. That holds for any column's usual value, however long the table.

**Fix.** A mean is a sign only if it has more decimals than every other number in its column. And no row is totals if it has over two texts, or one that ends in a digit, as an id or a date does. Leaving out a listing is worse than loading a row of totals.

**Test.** `TwoReadingsTest.aListingMayBeASumByChance`.

**Cost.** [Some rows of means and totals load as listings](rounded-means-load-as-a-listing.md) again.
