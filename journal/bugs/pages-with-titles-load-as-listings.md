# Pages with titles of their own were loaded as one listing each

Status: partly fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** JSON Lines pages, each with an id, a title and a list of jobs, became one listing each if the first list was short.

**Cause.** A title in the first object ended the search for a page.

**Fix.** The search goes on while each object has a list with the name or the titles of listings. If one is mostly such lists, `load` asks for `--rows`.

**Test.** Two cases of `ListingFileTest.pagesAndGroupsAreNotTakenForListings` failed without it.

**Cost.** Listings that all have such a list need `--rows` if it is most of any one of them.

**Left.** If every page has a title and more text outside its list than in it, nothing tells it from a listing with related jobs, and it is loaded as one.
