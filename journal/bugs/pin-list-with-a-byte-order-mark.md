# `pin --from` took a byte order mark for part of the first word

Status: fixed
Kind: other

**Found by** a tester of the operator's tools, who read it in the code.

**How it showed.** From a list that an editor had saved with the mark, the first word was pinned with it, and so matched no listing.

**Cause.** Java's readers keep the mark.

**Fix.** The command drops it.

**Test.** `PinIT.aListThatWasSavedOnWindowsPinsTheSameWords`.

**Cost.** None.
