# Edits were refused for good when a word's mean was 33 and a third

Status: fixed
Kind: crash or hang

A rerun of the case for [stuck words](stuck-words.md) found it, in 1 of 3 runs. On six green servers 400 edits got a 429 three times running. The word's counts stood at 36, 0, 40, 41, 42 and 41, and health did not name it.

## Cause

Their sum is 200, and 1.29 times their mean is exactly 43. The dealer took the mean as a `float`, which is a little less, and dealt a cap of 42. The census took it as a `double`, and found the word under its limit of 43.
So it forced no move and named nothing. An ordinary move usually ends that, unless it would cost other words too much.

The run's logs were not kept, and this was worked out from the counts. The first guess was the new [backlog](slow-listings-hold-other-writes.md) holding claims for ever.

## The fix

Both take the mean as a `double`, and the floor as a `float`. `LedgerTest.aServerMayGainUpToTheLimitOfTheExactMean` has those counts, and fails without it. It costs nothing.
