# Tests added up counts that were read while listings moved

Status: fixed
Kind: test

**Found by** CI, once. `LeavingServersIT.afterALossHealthIsGreenOnlyOnceAWordThatCameMeanwhileIsLevel` counted 291 of 300 listings just after green.

**Cause.** It asked three servers one after another. Health is green once the word is within 1.3x, and moves go on for some seconds more, until the servers hold about as many listings.
A listing that moves between two of the requests is counted twice or not at all.

Ten runs on four loaded cores repeated the readings for 5 s after green. These are the readings that differed from the one before.

| The map's version during the three requests | Readings | Sums that were not 300 | One search of the same three servers |
|---|--:|--:|---|
| Stayed | 36 | 0 | Always 300 |
| Changed | 20 | 12, both under and over | Always 300 |

No server had over 130. So nothing was dropped, and green was not early.

**Fix.** `ServerCounts` takes a total from one search, and adds up the servers' own counts only once two rounds of them agree at one version.

| Reader | Now |
|---|---|
| `LeavingServersIT` | The total and each server's limit are checked straight after green, and the sum once at rest. |
| `RedefinedWordIT` | The mean comes from one search. |
| `DocumentsIT` | Its two equal rounds must also be of one version. |
| `BalanceIT` | It waits for the counts in `status` to add up. |
| `verify` | A low sum could have made a level word look uneven. The mean is now of the highest among the sum and a whole count before and after. |

**Found on the way,** by reading. Health counts words as of the newest map, which searches name 10 to 500 ms later. So a search just after green could have seen a word above 1.3x. Health now waits for that.
Test: `UncheckedWordsTest.aCountHoldsOnlyOnceSearchesNameItsMap`.
