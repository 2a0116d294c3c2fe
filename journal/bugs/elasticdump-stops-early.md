# elasticdump's backup of a live index lacked untouched listings

Status: fixed
Kind: lost data

**Found by** a tester of clients.

**How it showed.** Under a feed of new listings, elasticdump said "dump complete", and its file lacked 271 to 534 of 10,000 old ones.

**Cause.** A scroll shows listings that came to match after it began, but its total is the first page's. elasticdump, like many loops, stops once it has read that many.

**Fix.** A scroll [leaves out new listings, and keeps room in its total for every untouched one](../scrolls-under-writes.md).

At first the page that reached the total took all that were left, which [ended long scrolls](scroll-last-page-is-too-large.md).

**Test.** `ScrollsUnderWritesIT`.

**Cost.** See [the design](../scrolls-under-writes.md#cost).
