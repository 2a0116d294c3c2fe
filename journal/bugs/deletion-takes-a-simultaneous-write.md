# A deletion erased the write of a client that had just given it up

Status: partly fixed
Kind: lost data

**Found by** a review of the guarantees, which listed it as an assumption.

**How it showed.** A client gave up on `DELETE /jobs` within 0.5 s, behind a proxy that hid the close, and wrote through another router. The write was acknowledged before the seal came, and was deleted with the index.

**Cause.** A deletion took the writes of its first half second, so as to succeed under a feed.

**Fix.** It [gives way to every later write](../deleting-an-index.md#a-hidden-close), and still seldom needs a second try.

**Open.** Requests within 10 ms of each other count as simultaneous, and a slow link can widen that to 0.25 s. A client that gives up so soon can still lose its next write, as it can to [a write that it gave up](../order-of-arrival.md).

**Test.** `DeletionsTest.soDoesOneWhoseCloseIsHidden`, `aFeedCannotPassTheNextTry` and `norTheFirstWhileItsSealIsOnItsWay`. Open: `howeverSoonItGivesUp`.
