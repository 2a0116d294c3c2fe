# A range facet from 1e19 counted the largest long

Status: fixed
Kind: wrong answer

**Found by** a reader of the code. OpenSearch 3.5.0 counts none.

**Cause.** The bound was cast to a long, which gives the largest.

**Fix.** A range that starts beyond the longs is empty.

**Test.** `FacetsIT.aRangeBeyondTheLongsHoldsNone`.

**Cost.** None.
