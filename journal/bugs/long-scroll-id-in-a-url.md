# The id of a large search's scroll did not fit in a URL

Status: fixed
Kind: other

**Found by** a tester of clients and search answers.

**How it showed.** The JavaScript client's `scroll({scroll_id})` puts the id in the URL. With 700 UUIDs in the query, the second page was a 400.

**Cause.** The id held the whole search, so that any router could serve any page, and a request line has at most 16 KiB.

**Fix.** If an id would pass 15 KiB, its search is left with the three keepers of the term statistics (`KeptNotes`), and the id has its digest. If no keeper takes it, the id has it all.

**Not chosen.** A longer line only moves the limit, and is held before credentials are checked.

**Test.** `LongOperationsIT.theIdOfALargeSearchsScrollFitsInAUrl`, and the tests of notes in `KeepersTest`.

**Cost.** Such a scroll ends with a 404 if the keepers and its router all restart between two pages, or if 32 MiB of other large searches are used meanwhile. Routers and keepers hold that much.

**Judged not to be a bug.** The same client sends `//_search` for an empty list of indexes, which is a 400 as every blank name is.
