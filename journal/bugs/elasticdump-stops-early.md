# elasticdump's backup of a live index lacked untouched listings

Status: fixed
Kind: loss

**Found by** a tester of clients.

**How it showed.** Under a feed of new listings, elasticdump said "dump complete", and its file lacked 271 to 534 of 10,000 old ones.

**Cause.** A scroll shows listings that came to match after it began, but its total is the first page's. elasticdump, like many loops, stops once it has read that many.

**Fix.** The id counts the hits that have been shown. The page that reaches the total goes on until it has the match that was last at the start, or no match is left. That holds whatever took the others' places: new listings, ones edited into the matches, or ones that moved in the order.

At first the page always took all that were left, which failed OpenSearch's own scroll test.

**Test.** `CursorsIT.aClientThatScrollsUpToTheTotalHasEveryUntouchedMatch`.

**Cost.** A scroll starts with one more search. That page can have more hits than `size`, and is a 409 if over 50,000 are left. Leaving new listings out would make that rare, but needs each listing's creation in the store.
