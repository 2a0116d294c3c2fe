# A date mapping with print_format is refused

Status: open
Kind: other

**Found by** a tester of clients.

**How it shows.** OpenSearch adds `print_format` to the mapping that it guesses for `2020/01/01 10:00:00`. Creating the index from that mapping is a 400 that names the option.

**Cause.** It is not among a date's options. No fix has been tried.

**Test.** `AnalysisLimitsTest.theMappingThatOpenSearchGuessesForASlashedDateIsTaken`.
