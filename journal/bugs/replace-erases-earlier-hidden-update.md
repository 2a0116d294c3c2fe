# A scoped user's replacement erased an acknowledged write of a hidden field

Status: fixed
Kind: lost data

**Found by** a tester.

**How it showed.** With no fault, about 60 of a bulk's bids got a `noop` beside an employer's replacements, which had copied the old bids. An earlier change of owner was lost in the same way.

**Cause.** `Footprint` took a write with a basis for plain, and `Surplus` did not.

**Fix.** `WriteOp.isPlain` is the only definition, and a write with a basis neither supersedes nor is superseded.

**Test.** `OrderOfArrivalTest.aScopedUsersReplacementErasesNoEarlierUpdate` and `SupersededWritesTest.norDoesAScopedUsersWrite`.

**Cost.** The earlier write gets a 429.
