# A score that had lost its last digit got other weights

Status: fixed
Kind: wrong answer

**Found by** reading how marks are made.

**How it showed.** A client that keeps 15 or 16 digits of a double sent back a slightly different score. The manual promises a 404, but the mark could name another version that was kept.

**Cause.** Versions have consecutive numbers, and those were the score's lowest bits. Rounding moved the number by a few.

**Fix.** From feature level 17 the number is multiplied by 2^24 over the golden ratio, so 256 consecutive ones lie over 25,000 apart. Rounding to 13 digits moves a score by less.
A version from before a root's leap can still be hit by chance, which a sort by `_weights` catches.

**Test.** `CursorsTest.aScoreThatHasLostDigitsNamesNoOtherKeptVersion`.
