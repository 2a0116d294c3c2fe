# A load just after an index's deletion gave one server too few listings

Status: fixed
Kind: other

**Found by** `RedefinedWordIT`, once.

**How it showed.** Health was green while a word had 47 listings on one server, against the test's limit of 37. That limit means that the word was in about 100 listings, and not the usual 200.
Its mean was under 32, so it was not tracked, and health was right. The first guesses, that it was excused too soon or that health's count was stale, were wrong.

**Cause.** A server's reports are at least 100 ms apart. One that had reported just before a deletion still seemed to have that index's listings, when the others had reported none. Leaders placed the next listings elsewhere.

**Fix.** A report gives its total by index, and a leader takes an index out of every total as soon as its map has the deletion.

**Measured** on four servers, by deleting one listing on a server, then its index of 800, and loading 800 into another index at once.
That server got under 128 in 11 of 34 loads, and as few as 72. With the fix, it got at least 179 in each of 66.

**Test.** `WatcherTest.theLastServerToReportThatAnIndexIsDeletedGetsItsShareOfTheNext`.
