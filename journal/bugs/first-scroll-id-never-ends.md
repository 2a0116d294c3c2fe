# A client that kept the first scroll id got one page for ever

Status: fixed
Kind: wrong answer

**Found by** a tester of feeds. OpenSearch's id does not change, so some clients keep the first.

**How it showed.** The second page came again without end.

**Cause.** The id holds the cursor, so that a retry gets its page.

**Fix.** A router gives one id eight pages with hits, and then a 400 that says to send the newest. An answer whose client has hung up does not count.

**Test.** `ScrollsUnderWritesIT.anIdGivesItsPageAgainUntilItIsPlainlyNoRetry`.

**Cost.** Each router counts the last 20,000 ids.
