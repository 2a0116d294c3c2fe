# Short memory

**The problem.** Servers fill at one pace. So a rule that closes an index when memory runs out closes all of them together, while writes go on and make it worse. Only bases asked for room, so servers also [passed their limits](bugs/load-overruns-the-memory-limit.md) by 20 to 70% first.

| Way | Verdict |
|---|---|
| Map a base that does not fit | The least code, but searches would read [unchecked bytes](bugs/damaged-mapped-page.md). It stays the option `evenkeel.mapIndex`. |
| Close the index when a delta finds no room | It keeps the limit, and loses every search at once. |
| Keep an index that does not fit on disk, with only its ids in memory | No closed state would be left. But a fold pages in its sources whole, so deletes could not shrink it. |
| **Refuse growth, as for a full disk** | Chosen. Operators know the rule, and searches and deletes go on. |

## What is measured

Free memory is a poor gauge. A large fold holds its new base beside the old for seconds, which would refuse writes that fit. And a load leaves two thirds of its bases on disk and its deltas without postings, so the first search took 200 to 490 MiB more.

So there are two figures. The *room* is the free memory plus all that bases and deltas hold at that moment, and does not move as they are folded. The *need* is what the current segments would take once searched. Growth is refused when the need passes the room.

The heap's growth is its limit less its pools' peaks. Its committed size would not do, since a heap takes a page only when it first uses it.

## One short server

A group goes on taking writes if two other machines have ample room. The short server's index then closes, and they cover. Unlike a full disk it stays in the group, since its record store is sound.
*Ample* is room for a tenth more. Dead slots alone make servers differ by nearly that, and with less the first of three equal servers would be left to close.

A closed index refuses nothing, since it takes no memory and only searches may wait for it. So if every index is closed at a start, writes can still add to what does not fit. Health is red meanwhile.

## Copies of groups

After a lost server, the others take its groups, which is growth that no write brings. A server that is a quarter into its reserve stops indexing groups that it has yet to join. They stay at two copies in sync, which is better than every index closing.
