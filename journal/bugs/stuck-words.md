# A word at its limit held up writes for ever, or stayed above it unnamed

Status: fixed
Kind: crash or hang

Testers of balance and of the clients found four forms of it on green, idle clusters.

| What happened | Why |
|---|---|
| 241 of 6,000 deletes were refused for good, with counts of 14, 51, 52 and 54 | A credit smaller than the number of servers was rounded to 0 for all. |
| 402 edits were refused for good, with counts of 40, 41, 41, 40, 36 and 0 | The judge found room by a chain of moves. The planner made no move between servers that differ by one, nor any that cost other words much. Servers also kept back credit, which lowered the cap. |
| Edits with 300 new words were refused for minutes, and with 600 for good | A refusal named only its first word, and only 500 words could be excused. |
| A word stood at 1.57x a minute after green, and health named nothing | Only a word that had held up a write was ever judged. |

An excused word also lost its cap altogether, and reached 6x.

## The cause

The gate, the planner and the judge each had a rule for "this word has room", and a word could fall between them.

## The fix

The census keeps one list, `StuckWords`, of every word that has held a write for 400 ms or is over its limit. It gives each an `Aim`, which the deal and the planner both obey.

- A server that is full of the word passes a listing to any member with fewer, whatever that costs other words within their caps. Full servers pass listings on in turn, which follows the judge's chains.
- No server keeps back room for it. A small credit goes to the servers that asked, in one order for all words.
- If the maximum flow has no room, the word is named at once. Its cap is the best possible count plus 2 and a twentieth, and moves go on towards that best.
- The flow knows one word at a time. If forced moves get nowhere for 8 s, the word is named too, and its cap rises by the same step. That time does not run while a server is missing from the count or the coordinators are down. `verify` accepts no such excuse.

`LedgerTest`, `PlannerTest` and `StuckWordTest` have the rules. The first two fail with each rule taken out.

## Cost

More moves while a word is stuck, and one more trip down the tree in a census that has to judge one. A refusal lists all its words. Writes with an unlevelable word wait
for moves, where they used to pass: 400 edits with 300 such words took 17 s on nine servers of a busy machine, and none was refused.

When a forced move is blocked by another word's cap, that word is not put on the list unless it holds a write or is over its limit. The 8 s rule ends such a stall by naming a word that a cleverer planner might have levelled.
