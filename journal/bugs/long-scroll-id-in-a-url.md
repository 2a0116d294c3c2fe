# The id of a large search's scroll does not fit in a URL

Status: open
Kind: other

**Found by** a tester of clients and search answers.

**How it shows.** The JavaScript client's `scroll({scroll_id})` puts the id in the URL. With 700 UUIDs in the query, the second page is a 400.

**Cause.** The id holds the whole search, so that any router can serve any page, and a request line has at most 16 KiB.

**Fixes left to try.** A longer line only moves the limit, and is held before credentials are checked. A short id needs the search to be kept somewhere. Neither was tried.

**Test.** `LongOperationsIT.theIdOfALargeSearchsScrollFitsInAUrl`, marked as a known bug.

**Judged not to be a bug.** The same client sends `//_search` for an empty list of indexes, which is a 400 as every blank name is.
