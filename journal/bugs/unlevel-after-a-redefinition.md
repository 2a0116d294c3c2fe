# A word that a redefinition makes is above 1.3x just after the switch

Status: fixed
Kind: balance

A tester of balance gave 600 listings of one of six servers an unmapped value, and mapped it by `_redefine`. The word was at 6x with health green, for up to 7.7 s. Earlier runs had taken a minute.

Words were counted only from the switch. On an idle cluster the census then took up to 10 s to notice the new word, and nothing pressed the planner to finish.

A change of any index now brings two counts at once, and a word over its limit gets [forced moves](stuck-words.md), or is named. The same case was level 2.5 s after the switch.

Health stayed green and silent for those seconds. A router now doubts each edition of a redefined index until one whole count has found its words level, or named as unlevelable. Until then its health is yellow, and `problems` names the words.
That is now [one rule for all unchecked writes](green-after-loss-above-limit.md). It needs nothing in the map, and a router that starts later checks for itself. The count includes [words that the census has yet to list](slow-levelling-after-a-return.md#the-rise). The tester's case holds, and so does its control.

`RedefinedWordIT.healthIsGreenOnlyOnceItIsLevel` shows it. It costs one balance report for each check of health while an index is in doubt.

The excess at the switch itself went when the next edition got a word space of its own, once it is built. The bank, claims and moves then treat it as they would another index, and the index keeps that space after the switch.
The two search indexes stand at different positions of the log, so each edition's counts have their own starting point. It costs one more recount.
Holding all writes before the switch spares the claims, but not the second counts, census and planning, and would stop writes for as long as the moves take.
Marking the servers as filling was rejected: in a large cluster it turns off the claims of all indexes.

`RedefinedWordIT.itIsLevelFromTheSwitch` and `ShareCounterTest` show it.

A tester of that fix saw green at about 3x for under a second, for a word whose best is 1.34x: the census names it as unlevelable before its moves, and a named word is excused.
A named word now ends the doubt only once it is within its raised cap. Words are matched by their keys, where a name in one index had excused the same text in another.
The test that failed without that is now `RedefinedWordIT.ifItsGroupsReachTooFewServersTheirMembersChangeBeforeTheSwitch`.

The first test had accepted a name in place of a level word, and on four servers the word was always named, so it asserted nothing. It now takes the listings of a server that is in every group, and accepts no name.

Health also gave up on the names after 250 ms, so a busy cluster could be green and name nothing. A green waits 3 s for them.

The tester's script showed in 2 of 4 later runs, at 1.31x and 1.33x. It counts first and reads health afterwards, so the last move can fall between them. With health read first, and ten times as often, no green came before a count above 1.3x in 5 redefinitions.
