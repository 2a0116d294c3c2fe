# `load` merged or doubled rows through their ids

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools, and a tester of the manual's procedures.

**How it showed.** `--id-field _id` took ids from `id`. Rows whose id was `NaN` became one listing. `101.0` was `101` when guessed and `101.0` when named. When the first of two rows with one id left the feed, the second overwrote it.

**Cause.** An option's field was respelled before it was looked up. Guessed and named ids took different paths. Rows that shared an id were numbered by position.

**Fix.** An option names a heading as it is written first, and `_id` is the row's own. Both paths spell an id alike, and a placeholder is none. A row takes the likeliest of the listings `7`, `7~2` and so on.
Suffixes from the content were rejected: every edit of such a row would have made a duplicate, and so would the first load after an upgrade.

**Test.** `FeedsIT`: `theIdFieldIsTheOneThatWasNamed`, `aNamedIdIsSpelledAsAGuessedOneAndAPlaceholderIsNone` and `rowsThatShareAnIdKeepTheirListingsWhateverTheirOrder`.
`IdsTest.aGuessedFieldCostsNoRow` expects `7~3` where it expected `7~2~2`.

**Cost.** Ids such as `101.0` that were loaded with `--id-field` change their spelling.
