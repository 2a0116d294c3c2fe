# A word that a redefinition makes is above 1.3x just after the switch

Status: partly fixed
Kind: balance

A tester of balance gave 600 listings of one of six servers an unmapped value, and mapped it by `_redefine`. The word was at 6x with health green, for up to 7.7 s. Earlier runs had taken a minute.

Words are counted only from the switch. On an idle cluster the census then took up to 10 s to notice the new word, and nothing pressed the planner to finish.

A change of any index now brings two counts at once, and a word over its limit gets [forced moves](stuck-words.md), or is named. The same case was level 2.5 s after the switch.

The excess at the switch itself remains. Preventing it means counting and levelling the next definition's words beside the present ones, which was not attempted. Marking the servers as filling at the
switch would only change the colour of health.

`RedefinedWordIT.itIsLevelFromTheSwitch` is expected to fail.
