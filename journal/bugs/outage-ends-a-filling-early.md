# After an outage during growth, the empty new server counts as full

Status: open
Kind: crash or hang

**Found by** a tester.

**How it shows.** A fourth server was filling when the three old ones went down together. It was marked full within seconds. Once they were back they were at 1.33x or more, so edits found no room until it had really filled.
With 1M listings, 155 edits passed in 69 s and 31 got a 429, against 6,669 with no outage. With 17M, most edits got a 429 for seven minutes. Restarting the new server ends it.

**Suspected cause.** `Steward` ends fillings by the mean of the running servers, and alone the new server is its own mean. `Command.Filled` is never undone, and `Watcher.isNearlyFull` looks only at servers that are marked as filling.

**To try.** End no filling while an owner of listings is missing from the mean, or while the server has groups to come.

**Test.** `BalanceInOperationsTest.aNewServerIsStillFillingAfterTheOldOnesWereDown` is expected to fail.
