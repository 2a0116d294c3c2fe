# The count of listings dropped by a lost server's share

Status: fixed
Kind: other

**Found by** a tester of upgrades.

**How it showed.** After `declare-lost`, `evenkeel_listings` was 1,505 of 2,000. `status` and the status page had the same sum.

**Cause.** It counted as whole once every remaining server had answered, but a lost server owns its shares until they have moved.

**Fix.** There is no total while any owner is out of sync. The status has `uncounted_shares` for that.

**Test.** `OperatorSignalsIT.theCountOfListingsNeverLacksALostServersShare` and `StatusCommandTest`.
