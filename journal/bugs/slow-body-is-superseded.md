# A request was dated by its head, though its client made the rest later

Status: fixed
Kind: lost data

**Found by** a tester.

**How it showed.** A chunked `PUT` whose body was made from a version that its client had just read got a `noop`, and that version stayed. And a given-up edit undid a delete that was a later line of a streamed bulk.

**Cause.** Only a bulk's own judging counted its last byte. No stamp did.

**Fix.** Every request's latest time is that of its last byte, and stamps store that.

**Test.** `DatedReadsTest.aSlowBodyLastsFromItsHeadToItsEnd`, `BoundsOfArrivalTest.noWriteFollowsARequestThatMayHaveEndedAfterIt` and `TwoRoutersIT.aWriteThatWasHeldUpDoesNotUndoADelete`.

**Cost.** A write whose id another request touches during its upload gets a 429.
