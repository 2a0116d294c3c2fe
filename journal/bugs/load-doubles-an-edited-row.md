# `load` doubled an edited row, and let a hit replace another index's

Status: fixed
Kind: wrong answer

**Found by** a review of the known losses.

**How it showed.** A feed without ids was loaded again with one row edited, and the index had both versions. The hits of a second index replaced those of the first that had the same `_id`. Both exited with 0.

**Cause.** Only ids from a guessed field were compared with the index.

**Fix.** Hits that name their index are compared too. A new row without an id stops the load if the index has a listing with an id from content that no row accounts for. So a feed that only grows, and a load that is run again after a failure, need no option.
The way on is `--append`. `--content-ids` was the first choice, but in a feed where only some rows lack ids it would have doubled all the others.

**Test.** `FeedsIT.aNewRowWithoutAnIdIsAskedAboutIfItMayBeAnEdit` and `aHitReplacesAnotherListingOnlyIfTheUserSaysSo`.

**Cost.** One more pass over the file, and a read of the index up to the first such listing. A second file without ids needs `--append`.
