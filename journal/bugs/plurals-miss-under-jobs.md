# Under `jobs`, some plurals did not find their singulars

Status: fixed
Kind: wrong answer

**Found by** a check of the manual's claim that `jobs` stems English lightly.

**How it showed.** `Waitress` missed "Waitresses wanted", and `Mechanic` missed "Mechanics wanted". So did `year` and "years".

**Cause.** KStem keeps any plural that its dictionary lists as a word, leaves an `e` on some whose singular it lacks, and knows few irregular ones.

**Fix.** `Plurals` wraps KStem, in a new [version of the analysis](../analysis-versions.md). An index that exists takes it by `_redefine`.

**Test.** `AnalysisVersionsTest`.
