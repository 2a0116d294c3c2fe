# A notice that has every key of the listings loads as one

Status: open
Kind: wrong answer

**Found by** a review of the known issues.

**How it shows.** Every listing of a feed has only `id` and `title`. Its first row, `{"id": 0, "title": "Terms", "text": "Name us as the source"}`, loads as a listing, with exit code 0.

**Cause.** A notice is known by the keys that it lacks, and this one lacks none.

**What was done.** A first or last row is reported if it alone has a key named like `legal`, `terms_of_use` or `copyright`. That covers notices that say in English what they are.

**Why no fix exists for the rest.** Put `Cook` for `Terms` and `Nights only` for the text, and the file is an ordinary feed whose first listing has a description. A notice may even have the listings' keys and no more. The two files then differ only in what their prose means. `load` has three choices, and must make the same one for both:

| It could | But then |
|---|---|
| Load the row | The notice is a listing, as now. |
| Ask about a row at an end that alone has some key | Feeds that leave out empty fields stop on the days when a rare one falls there, as `ListingFileTest.listingsMayHaveDifferentKeys` forbids. A notice with no key of its own still loads. |
| Ask about every first and last row | No feed loads without an option. |

The mapping and the record do not help. At the first load both are empty, and later the notice's key is a field like any other.

**Test.** `XmlMeaningTest.aNoticeWithEveryKeyOfTheListingsIsReported` is expected to fail. `aNoticeWithEveryKeyOfTheListingsIsKnownByTheNameOfItsOwn` shows the part that is fixed.
