# Pages with titles of their own were loaded as one listing each

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** JSON Lines pages, each with an id, a title and a list of jobs, became one listing each if the first list was short.

**Cause.** A title in the first object ended the search for a page.

**Fix.** The search goes on while each object has a list with the name or the titles of listings. If one is mostly such lists, or has a list with both signs, `load` asks for `--rows`.
The second rule came later: pages with more text outside their lists than in them were still loaded as listings.

**Test.** Two cases of `ListingFileTest.pagesAndGroupsAreNotTakenForListings`, and `norArePagesThatAreMostlyText`.

**Cost.** Nothing tells such a page from a listing with related jobs, so a file of those needs `--rows .`.
