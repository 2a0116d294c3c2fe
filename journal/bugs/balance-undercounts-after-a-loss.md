# The balance report counted too few listings just after a rebuild

Status: fixed
Kind: balance

**Found by** a record of clients under faults, in one run.

**How it showed.** Under writes, a server was declared lost. For about 5 s after green, `/_evenkeel/balance?word=` summed to 1,068 for a word that 1,222 listings had, and named no server as missing.
Facets were right, and no word was seen above 1.3x.

**Cause.** A lost server's listings are in no server's count until they move, and health is green before they all have. Moves now wait for the copies, so the gap was 8.7 s, against 1.5 s on `ed300521`, in one run each.

**Fix.** Health is yellow while any group has an owner that does not serve it. The same kind of gap lay in the bank, which could leave a late server out of the means on green.
The root now tells roll calls of a `Lapse`, from when a server is late until every word's bounds have been seen to hold with it.

**Tests.** `LeavingServersIT.afterALossHealthIsGreenOnlyOnceAWordThatCameMeanwhileIsLevel` counts the living servers' listings at the first green. `LedgerTest.aLapseLastsFromWhenAServerIsLateUntilTheWordsAreLevelWithIt`.
