# Paging by score could end in a 404 before its `keep_alive`

Status: partly fixed
Kind: other promise

**Found by** a review of the manual and the journal.

**How it showed.** A point in time needs the term counts of its start. Only the last 256 versions of those [are kept](../../docs/limits.md#paging), and only two for an index with 8M rare terms. So under writes the next page was a 404 after 10 to 20 minutes, or after 256 refreshes that changed the counts.

**Cause.** The keepers drop the oldest version, and do not know which are in use. They could not keep all of those, at up to 33 MB each.

**Fix.** Each page leaves the keepers the counts that its search asks for, as a scroll keeps them in its id. Later pages use those once the version is gone.

**Limit.** A search whose first page comes after the version is gone still gets the 404. It could take newer counts, but if that choice were then forgotten, its next page would silently take others.

**Test.** `LastingServiceTest.aPointInTimeByScoreLastsForItsKeepAliveHoweverOftenTheCountsChange`. `soItDoesForASearchThatHasHadNoPage` is expected to fail.

**Cost.** A page by score is parsed four times more, or five with facets that have words of their own. It does not wait for the keepers.
