# An employer could not replace a listing whose click counter was busy

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** Beside two counting clients, 11 of 12 replacements got a 429.

**Cause.** A scoped write needs the version that it read, so it lost to each increment. Its next try was then late behind them.

**Fix.** A write that is to start again keeps its place in [the id's line](../lines-for-an-id.md), and later updates wait for it.

**Test.** `OrderOfArrivalTest.aCounterStarvesNeitherThatNorANoop`.

**Cost.** The counter waits for about two commits. If the retrying router stalls, the id's updates wait about 1 s.
