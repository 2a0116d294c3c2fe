# `load` read a pair of ids as a decimal

Status: partly fixed
Kind: wrong answer

**Found by** a tester who followed up reports.

**How it showed.** In `category_ids`, both `4,10` and `4,1` became 4.1, with no note.

**Cause.** Only singular names counted as those of codes, and any column of such values was taken to have decimal commas.

**Fix.** Plurals count too. Under other names `load` stops, unless the field's type, its name or the rest of the file shows that the comma is a decimal mark.

**Test.** `TwoReadingsTest.pairsOfIdsKeepTheirSpelling` and `aCommaThatMaySeparateAListIsAskedAbout`. `pairsAreAskedAboutThoughOtherColumnsHaveDecimalCommas`, a `@KnownBug`, shows what is left.

**Cost.** Some files need `--type`. In a file whose decimals have commas, `4,10` under a neutral name is still a decimal.
