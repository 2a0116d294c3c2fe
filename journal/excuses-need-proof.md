# A word is excused only with proof

A word used to get a higher cap when forced moves had got nowhere for 8 s. That hid a weak planner behind the promise's exception.
Now only `Spread`, a maximum flow from groups to their members, can raise a cap. A write for which moves find no room is refused instead.

The flow knows one word at a time. Listings whose words each fit, and cannot fit together, therefore get a 429 and no excuse.

## Changing members

A word fits under a limit L exactly if, for every set S of servers, the groups with all members in S hold at most L times |S| of it.
With three members to a group, no choice of members helps if one group holds over 3L, or more generally if any k groups hold over 3kL.
So on n servers a word in k groups cannot be under n / 3k times its mean: 1.33x for one server's twelve groups among 48 servers.

Short of that bound, `SwapSearch` looks for swaps between two groups, which keep every server's number of groups and every group's zones.
The coordinators therefore have no reason to undo them. Nothing is copied unless the whole series of swaps levels the word.

The search is greedy, and its work is bounded because it runs on the bank's thread. Choosing the best members is a packing problem, so it can miss a choice that exists.
The word then stays named, and health yellow, as for one beyond the bound. It also spares the last 32 words that were levelled this way, so that two words do not undo each other's swaps.
