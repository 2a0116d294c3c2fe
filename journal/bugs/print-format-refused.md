# A date mapping with print_format was refused

Status: fixed
Kind: other

**Found by** a tester of clients.

**How it showed.** OpenSearch adds `print_format` to the mapping that it guesses for `2020/01/01 10:00:00`. Creating the index from that mapping was a 400 that named the option.

**Cause.** It was not among a date's options.

**Fix.** Dates are shown in it and not read by it, as in OpenSearch 3.5.0. Left out, it is the first `format`, so OpenSearch's guess can be stated over Evenkeel's.

**Tests.** In `FacetsIT`, `aDateIsReadByItsFormatAndShownByItsPrintFormat` and `theMappingThatOpenSearchGuessesForASlashedDateFitsTheOneGuessedHere`.
