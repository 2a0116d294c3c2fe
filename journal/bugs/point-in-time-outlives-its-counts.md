# Paging by score can end in a 404 before its `keep_alive`

Status: open
Kind: other promise

**Found by** a review of the manual and the journal.

**How it shows.** A point in time or a cursor by score needs the term counts of its start. Only the last 256 versions of those [are kept](../../docs/limits.md#paging), and only two for an index with 8M rare terms. So under writes the next page can be a 404 after 10 to 20 minutes, or after 256 refreshes that changed the counts.

**Suspected cause.** `EditionVersions.keep` drops the oldest version, and does not know which are in use.

**To try.** Keep the weights of a search's own terms with its point in time or cursor.

**Test.** `LastingServiceTest.aPointInTimeByScoreLastsForItsKeepAliveHoweverOftenTheCountsChange` is expected to fail.
