# Two additions to one id in a bulk were applied in the opposite order

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** The first overflowed its field, and the second was applied. The first was then tried again, and succeeded on that result. In a scoped user's bulk, the second got a false 403, since its filter saw it without the first.

**Cause.** Additions share a round. One that was refused left the round to be settled, and the others went on.

**Fix.** A refusal keeps its place in the part, as a write that stores only stamps. A write that is to start again ends its request's writes to that id, in `Sequencer` and in `Bulk`. Additions under a fence share no round.

**Test.** `OrderOfArrivalTest.aBulksAdditionsFailOrSucceedAsOneAfterAnother`.

**Cost.** A scoped user's bulk takes a commit for each addition to one id.
