# A first file of one job loaded its contacts, and so did every later file

Status: fixed
Kind: wrong answer

**Found by** a tester of [an earlier fix](recorded-xml-goes-to-the-wrong-feed.md).

**How it showed.** An XML file had one `<stelle>`, with two contacts whose `<title>` was "Dr". The contacts became the listings, with exit code 0. So did those of the next day's three jobs.

**Cause.** A list with titles was trusted, whatever held it. The guess was recorded, and an element above it was a rival only if it had a title or a name like `job`.

**Fix.** A list that is not named like jobs or rows is asked about if what holds it has an id and another field, or has three fields and is not the root. Recorded rows that are not named like jobs are asked about once an element above them could be the listings.

**Test.** `XmlMeaningTest.theOnlyListingsInnerListIsNotTakenForTheListings` and `FeedRecordIT.recordedRowsAreAskedAboutOnceWhatHoldsThemRepeats`.

**Cost.** Such a list inside a page with three fields of its own needs `--rows` once.
