# A word whose listings are in too few groups stays above 1.3x

Status: open
Kind: balance

**Found by** the work on [stuck words](stuck-words.md).

**How it shows.** On four servers, 200 listings with one word have ids that all hash to one group. The word stays at 1.34x, and health is yellow and names it.

**Cause.** Only a group's three members can serve its listings. So a word of one group is at n/3 times its mean on n servers, whoever the members are.
A word of several groups is levelled by [swapping members](outage-leaves-words-above-limit.md), if the search finds such swaps.

| Not built | Why |
|---|---|
| Refuse the writes | Valid listings would get a 429 for good, because of their ids. |
| Split that group | A split halves a range of hashes, and ids can be chosen to stay in one half. |
| Let other servers serve them | An id would no longer lead to its listing without a directory. |

**Test.** `BalanceIT` has the name and the colour. Open: `BalanceLimitsTest.aWordWhoseListingsAreAllInOneGroupIsLevel`.
