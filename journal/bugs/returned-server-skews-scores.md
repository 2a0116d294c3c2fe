# A replaced server that returned put stale and deleted listings into scores

Status: fixed
Kind: wrong answer

**Found by** a tester of growth.

**How it showed.** For 28 s, hits had another order, and the `term` suggester offered a word that only deleted listings had.

**Cause.** A server counted every listing whose copy named it as the owner, also in groups that it had left. That looked like growth, which forced a count.

**Fix.** A server counts only the shares that the map gives it. Its size also leaves out groups that it cannot answer for yet, so old copies never pass for growth.

**Test.** `MoveVisibilityTest.statisticsCountNothingOfGroupsThatTheServerHasLeft`.

**Cost.** Measuring an index, once a second, now picks out its shares as opening a view does.
