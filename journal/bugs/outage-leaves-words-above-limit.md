# Deletes during an outage left a word at 1.84x on green

Status: fixed
Kind: balance

**Found by** a tester of balance.

**How it showed.** An employer's listings were deleted while two of seven servers restarted. Those in the groups that had both were refused, and stayed at 1.4x to 2.3x.

**Cause.** A listing can be served only by its group's members, and those groups reached four servers.

**Fix.** `Regrouping` [swaps members](../excuses-need-proof.md#changing-members) between groups until a level spread exists, and health is yellow until the word is level. `EvenLayout` evens out the first groups of up to 24 servers.

**Test.** `RegroupingTest`, which checks the result against every set of servers, `RedefinedWordIT` and `FirstAssignmentTest`.

**Cost.** Each swap copies two groups. `Orders` and `Lapse` have new components at feature level 16, so health shows this only after the upgrade.
