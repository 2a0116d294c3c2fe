# A search's script sees each of a listing's booleans once

Status: fixed
Kind: wrong answer

**Found by** a tester who compared scripts with OpenSearch's.

**How it showed.** For `[true, true, false]`, `doc['flags'].size()` is 2, where OpenSearch gives 3.

**Cause.** The index keeps a boolean as a keyword, and a listing's keywords are distinct. OpenSearch keeps it as a number, with its repeats.

**Fix.** From version 3 of [the analysis](../analysis-versions.md), a listing that repeats a boolean keeps the repeats in a hidden field of numbers, which scripts add to its terms. Other listings are indexed as before, and the format of bases is unchanged.

**Test.** `SearchScriptTest.aRepeatedBooleanCountsEachTime`.

**Cost.** An index from before feature level 18 needs a redefinition.
