# A word can be above 1.3x at the instant of a server's return

Status: partly fixed
Kind: balance

`verify` found it in most long runs, and `VerifyIT` at random: up to 2.6x in the first looks after a server was back in sync.

**Fix.** From feature level 18, the server joins at once, and [its neighbours answer for it until the words are level](../readmission.md#joining-at-once), however long that takes. At level 17 it is given its listings before it joins, for up to 15 s.
`ReturningServerIT`, `ReturningOwnerTest`, `BalanceInOperationsTest` and `VerifyIT.noHealthyLookIsAboveTheLimitEvenAtAServersReturn` test that.

**Open.** When all members of a group return together, none can cover for another. They answer before the words are level, and health is yellow until they are. `BalanceInOperationsTest.aWordIsLevelWhenAllServersStartAfterOneHadBeenAway` is expected to fail.

The rest of this page is from before the fix.

## Why some of it cannot be prevented

Take four servers, and create and fill an index while one is away. The other three serve all of it, so some server has a third of each word, and the mean
over four is a quarter: 1.33x at best. With any number of servers, deleting listings that the absent one does not serve does the same. A listing can be
given to a server only once that server is back and in sync, which is what healthy means. So one of three things must give way:

| Way out | Verdict |
|---|---|
| Refuse those writes while a server is away | No index could be loaded during one server's failure, though writes are promised to resume within 3 s. |
| Call the server unhealthy until the words are level | Health does say yellow, but as a test it would let the cluster choose when it is judged. |
| Level the words after the return | What Evenkeel does. |

## The test

`verify` once failed every healthy look above 1.3x. After failing runs it was given a blind spot of 3 s for its copied index, in which it printed
"Every promise held" beside 2.61x. It also passed over any word that the cluster called unlevelable. Both excuses are gone: every healthy look above 1.3x is
a violation, and the exit code is not 0.

Violations are counted in two rows. One has the excess that a server found on its return: the unbroken run of looks from that return, for at most 3 s, while the cluster says that a server is filling.
The first whole look within 1.3x ends it. The other row has all the rest.

`VerifyIT` allows only the first row. The original rule is its `noHealthyLookIsAboveTheLimitEvenAtAServersReturn`, which failed at times.
Histories have format 6, which records whether a server was filling.

For a time the first row ran for up to 15 s, and took in a new excess within 2 s of the return, which had been added after a failing run. A tester who wrote none of this judged that **weaker** than the argument above allows.
That failing run had found [a fault of the report](slow-levelling-after-a-return.md#the-rise), and both allowances are gone. The 3 s are not part of the argument: they are time for the moves, which took at most 1 s in over 100 returns on an overloaded machine.

Leaving a returning server out of the means until it is level was considered. It answers searches for its listings meanwhile, so that is the second way out under another name.

## A second review

Someone who wrote none of this checked the argument, and found that it holds. One step is a fact of the design and no law: that a listing can go to a server only once it is in sync.
A server could enter its groups in the same map that publishes the moves to it. But it would then be running and reachable, and yet count as unhealthy, until the words were level. That is the second way out, and its groups would have two copies for longer.

The argument bounds no ratio, since deleting all that the others serve leaves the returning server the whole word. It does not explain an excess that grows, once the writes that were logged unchecked have landed.
So the first row now ends if the ratio passes the peak of its first second. `BalanceHistoryTest.aReturnExplainsNoExcessThatGrowsAfterItsFirstSecond` has that rule.

## What is forced

Let k of n servers be away, with a share s of a word's listings when they return. The others hold the rest, so the busiest server has at least

    max((1 - s) n / (n - k), s n / k)

times the mean. While an absent server's listings stay its own and no write is refused for its sake, the clients choose s, and no placement does.

| Writes during the outage | s | Forced |
|---|---|---|
| A new word or index | 0 | n / (n - k): 1.33x for one of four servers, and 1.5x for one zone of three. It is within 1.3x while under 23% of the servers are away. |
| Ordinary ones | Near k / n | Nothing |
| Deletes that spare the absent servers, or edits that pick them | Up to 1 | Up to n / k |

The rest is not forced: the servers that are present need not be uneven among themselves, and a returning one need not be given too much.

## The attempt on the rest

One run had 3.27x where 1.33x was forced, probably while an index was being copied. A new index has no steered word, so the rule saw only the totals, and sent every listing to the emptiest server.
On a healthy cluster the caps stop that at 41 listings, but unchecked writes have none. **Such listings are now placed by their ids.**
`ChoiceTest.aNewIndexsListingsDoNotPileUpOnTheEmptiestServerWhileNoCapStopsThem` put all 300 on one server before. On four real servers, an index of 300 listings that came during a pause peaked at 1.98x before, and at 1.25x and 1.30x in two runs since.

We also tried keeping the caps among the servers that are present, once the absent one is marked down. One of four real servers was killed and restarted under bulks of 40 to 100 writes.
Each figure is one run on a busy machine, and the second column's had more competition for its cores.

| Writes | Before: peak, and slowest bulk | With both changes |
|---|---|---|
| New indexes | 1.61x, 3.2 s | 1.51x, 7.2 s |
| New words on one present server | 1.50x, 3.0 s | 1.62x, 7.4 s |
| Deletes that spare the absent server | 2.30x, 0.1 s | 2.00x, 1.7 s |

**The caps were not kept.** They allow 1.29 n / (n - k), or 1.72x here, and moves already do better than that during an outage. The deletes' peak is on the returning server, which they cannot bind.
And they lapse while that server catches up, which is when the last writes land. Holding them then would make writes wait for its recount.

Letting neighbours cover the server's share until the words are level was not built. The n - k others would then search all of every word, which is the first row's excess for every word, and for longer.

So a word can still be above the forced bound at a return, by the unevenness that moves tolerate or have yet to cure. Ending that takes an absent server that can be given listings and relieved of them, with another keeping its account.
