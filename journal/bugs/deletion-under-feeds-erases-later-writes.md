# With `evenkeel.deleteUnderFeeds`, a given-up deletion erased its client's next write

Status: fixed
Kind: lost data

**Found by** a tester.

**How it showed.** A deletion lay in a paused router for 0.3 s, and took a write that was acknowledged meanwhile.

**Cause.** The option added half a second to the deletion's date.

**Fix.** The option is gone.

**Test.** `DeletionsTest.soDoesOneWhoseCloseIsHidden`.

**Cost.** Under a feed, a deletion may need a second try.
