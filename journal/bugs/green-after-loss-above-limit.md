# Health is green with a word above 1.3x after a lost server is replaced

Status: fixed
Kind: balance

**Found by** a tester of large clusters.

**How it showed.** One of six servers was declared lost, and bulk deletes hollowed out a word while its last groups were copied. Health was green with the word at up to 1.97x, for 0.2 to 5.4 s, in 4 of 4 runs.

**Cause.** Writes claim no room while a member is away. After a return, the server's filling keeps health yellow until the words are level. A replacement owns no listings in the group, so nobody is marked as filling.

**Fix.** The doubt that a router had of [a redefined index](unlevel-after-a-redefinition.md) is now one rule, in `UncheckedWords`. Its causes are a group that lacks a copy, any change of a server ([a drain too](green-above-limit-at-a-drain.md)), a redefinition, and the router's own start.
After any of them, health is yellow until one whole count has found every tracked word level, or named and near its best. It also covers a filling that is given up before its words are named. Nothing is added to the map.

The count is made within the check of health, so a level cluster does not turn yellow for it. A handover is no cause.
It starts no sooner than 500 ms after the groups last changed, so that the last unchecked writes are in it. That is a margin and no proof: a leader that gets the map later still is not healthy by [the promise's terms](../../docs/guarantees.md).

Marking a replacement as filling was rejected: in a large cluster many filling servers turn off the claims of all.

**Test.** `LeavingServersIT.afterALossHealthIsGreenOnlyOnceAWordThatCameMeanwhileIsLevel` had green at 151, 149 and 0 without the fix. It replaces a test that asked for yellow in the map alone, and counted no words. `UncheckedWordsTest` has the rule's cases.

**Cost.** While the words are in doubt, each check of health that would be green takes a balance report, and up to 500 ms more. Green comes later by the time that levelling takes: after a loss, a replacement can be given listings only some 6 s after it is in sync.
