# A feed without ids was doubled after an upgrade

Status: fixed
Kind: wrong answer

**Found by** a tester of upgrades.

**How it showed.** A feed that `ed300521` had loaded grew from 40 listings to 60 when the next release loaded it.

**Cause.** An id from content is a hash of the respelled row. `2e4dda70` respells `{}`, codes, keys that end in a dot, and placeholders in a disabled object otherwise.

**Fix.** Going back to the old hash would double what `2e4dda70` loaded. So `load` works out both ids, and uses the former if only that one has a listing. A test pins the ids that the two releases gave. A row that has a listing under both is reported with the two ids. A former id that is another row's present one is not used: it used to make two rows one. The feeds with changed headings or hours that the changelog of `2e4dda70` names still need a new index.

**Test.** `FeedsIT.aRowKeepsTheIdThatAnEarlierReleaseMadeOfIt`, `aRowThatAnEarlierLoadDoubledIsReported` and `aRowTakesNoFormerIdThatIsAnotherRowsOwn`.

**Cost.** A row without an id is respelled and hashed twice. Both ids are read before the first write.
