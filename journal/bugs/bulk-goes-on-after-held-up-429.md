# A bulk went on with an id whose write was refused as held up

Status: fixed
Kind: lost data

**Found by** a tester of the core under faults, in a record of clients.

**How it showed.** With no fault, a bulk had a delete and a create of one id, which another client wrote meanwhile. They got a 429 and a 409, and resending the 429 lost the listing. With an external delete as the second, it came back.

**Cause.** `Setbacks` holds back an id's later items only between rounds. A late write is the one refusal that comes in the middle of a part, and the leader went on to the next item.

**Fix.** The leader ends the part before that id comes again, and the router refuses the request's remaining writes to it.

**Test.** `HeldUpWritesTest.aLateWriteTakesItsRequestsNextToThatIdWithIt` failed without it.

**Cost.** One more round trip for such a part.
