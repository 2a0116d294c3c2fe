# `load` overwrote another employer's listings, and read 45.000 as 45

Status: fixed
Kind: lost data

**Found by** a tester of the known bugs.

**How it showed.** Two hospitals numbered their rows from 1 and used an agency's descriptions. The second file replaced the first. In a file with `38,5` hours, a salary of `45.000` became 45. Both exited with 0.

**Cause.** Rows were judged alike by the share of their text, so the description outvoted the rest. Each column chose its own decimal mark, and the point if nothing decided.

**Fix.** Nothing is judged: under a picked id, a row replaces only an equal listing. Two earlier ways of weighing likeness had each been beaten by another feed. `--id-field` cannot reload a feed whose ids repeat, so `--same-feed` lets the user say what was guessed. The index does not remember that, since the next file may be another feed.
A mark comes from the field's own values, or else the file's, and otherwise `load` stops. Coordinates and JSON's numbers have points in every country, so they are no evidence.

**Test.** `FeedsIT.aStandardTextMakesNoTwoEmployersListingsOne`, `TwoReadingsTest.otherColumnsDecideTheDecimalMark` and `aMarkThatNothingDecidesIsAskedFor`.

**Cost.** An edited feed needs an option, and so does a file whose only marked numbers are like `45,000`.
