# A notice that has every key of the listings loads as one

Status: open
Kind: wrong answer

**Found by** a review of the known issues.

**How it shows.** Every listing of a feed has only `id` and `title`. Its first row, `{"id": 0, "title": "Terms", "legal": "..."}`, loads as a listing, with exit code 0.

**Cause.** A notice is known by the keys that it lacks, and this one lacks none.

**Why it is open.** The same bytes are a listing with one optional field, which `ListingFileTest.listingsMayHaveDifferentKeys` requires to load. Neither the index's mapping nor the feed's record tells the two apart, since both make new fields. Only a list of words such as "legal" would, for some feeds.

**Test.** `XmlMeaningTest.aNoticeWithEveryKeyOfTheListingsIsReported` is expected to fail.
