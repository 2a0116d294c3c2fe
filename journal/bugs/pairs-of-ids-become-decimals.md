# `load` read a pair of ids as a decimal

Status: fixed
Kind: wrong answer

**Found by** a tester who followed up reports.

**How it showed.** In `category_ids`, both `4,10` and `4,1` became 4.1, with no note.

**Cause.** Only singular names counted as those of codes, and any column of such values was taken to have decimal commas.

**Fix.** Plurals count too. Under other names `load` stops, unless the field's type, its name or the rest of the file shows that the comma is a decimal mark.
The rest of the file does not count for a column that has both a last zero and several widths after the comma, which is what it takes for two pairs to be one decimal. Any other column of pairs is, byte for byte, a column of such a file's decimals.

**Test.** `TwoReadingsTest.pairsOfIdsKeepTheirSpelling`, `aCommaThatMaySeparateAListIsAskedAbout` and `pairsAreAskedAboutThoughOtherColumnsHaveDecimalCommas`.

**Cost.** Some files need `--type`, such as one with both `37,5` and `38,50` under a neutral name.
