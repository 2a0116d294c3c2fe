# Deleting many near-copies could stall on small servers

Status: fixed
Kind: balance

**Found by** deleting 1,500 near-copies group by group, on four real servers with 3,500 listings.

**How it showed.** 221 deletes got a 429 three times running, on green, with a word at 9, 56, 57 and 58. In other runs the deletes took 85 s, or a request timed out.

**Cause.** The copies share twelve paragraphs, whose words all reach their limits together. A delete needs credit for all of them at once, but `StuckWords` judged each alone.

- An excused word held up no write, so its excuse ended 2 s later, while the delete still waited for another word.
- The moves for one word shifted the others by a listing either way. One under its limit, a word lost its excuse, or began its 8 s again.
- Each word that reached its limit later had 8 s of its own, and a write has 10 s.

We first guessed that parked deletes complained too seldom. The logs showed otherwise: the same words were excused again and again.

**Fix.** An excuse lasts while any write of that index is stuck, or until the word is two under its limit. One under it, a word's 8 s run on. While one word is excused so, the others of its index get 1 s.
With the first two alone, rounds took 45 to 60 s and stood still for 8 s at a time. With all three they took 19 to 40 s, on three cores of a busy machine.

**Cost.** In such a jam, health may name a word that 7 s more of moves would have levelled.

**The simulator's stall.** `simulate employer --servers 6 --listings 6000` had also stalled with seed 1, at some commits. Replayed at f74b2ead, it ends with a word at 62, 61, 37, 30, 38 and 61.
One more delete would lower its limit to 61, and a check of every set of servers shows that no spread is under 62. So no move could help. A real root excuses such a word.
The root in `simulate` is given no counts by group, so that it never does, and the deletes wait for good. Whether a seed ends in such a corner depends on which groups finish first.

**Test.** `StuckWordTest`, and `SimulationTest.bulksEndWithinHalfAMinute`.
