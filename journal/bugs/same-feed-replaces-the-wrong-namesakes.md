# `load --same-feed` replaced the wrong listings

Status: fixed
Kind: lost data

**Found by** a tester of clients.

**How it showed.** One job id had 40 rows, and a later copy of the feed lacked the first 20. The load overwrote those 20 listings and doubled the others, with exit 0.

**Cause.** A row was compared with only the first 16 listings under its id.

**Fix.** It is compared with all of them, until one is equal. If none of 4,096 is, `load` stops before it writes.

**Test.** `FeedsIT.aRowFindsItsListingPastManyNamesakesThatTheFileLacks` and `aRowWithTooManyNamesakesToCompareReplacesNone` failed without it.

**Cost.** Edited rows that share an id take time with the square of their number.
