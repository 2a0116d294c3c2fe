# A search's script sees each of a listing's booleans once

Status: open
Kind: wrong answer

**Found by** a tester who compared scripts with OpenSearch's.

**How it shows.** For `[true, true, false]`, `doc['flags'].size()` is 2, where OpenSearch gives 3.

**Cause.** The index keeps a boolean as a keyword, and a listing's keywords are distinct. OpenSearch keeps it as a number, with its repeats.

A fix needs the repeats in the index. That changes the format of bases, so every server would index its listings again at the upgrade. A field of integers keeps its repeats.

**Test.** `SearchScriptTest.aRepeatedBooleanCountsEachTime` is expected to fail.
