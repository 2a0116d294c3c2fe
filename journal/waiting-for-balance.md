# Making writes wait for balance

This is the first release's design. [One rule](one-rule-for-waiting.md) has replaced its waits and its rising floor.

`verify` saw green clusters above 1.3x in about 2% of its looks, up to 1.74x. Those histories are
gone, so the causes come from new runs on four to six servers. They are few: the old code was above 1.3x
in 3 of 721 green looks, all in one run with four servers of 1,500 listings.

| Cause | Seen | Cure |
|---|---|---|
| One bulk deletes a word from most servers, and the mean falls under the rest | 1.30x; up to 1.37x when aimed | Such deletes wait |
| A word drifts to the trigger of 1.21x, and the next bulk adds to it | 1.32x, of a word that no client aimed at. The cause is inferred. | The trigger is 1.15x for common words and small vocabularies |
| Edits walk a word with a mean near 32 | 1.32x | The same trigger, and such edits wait |
| Writes go on while a server is away, and health is green before any move | 1.31x and 1.36x, with the first waits | Filling lasts 3 s more, and until the server has shed surplus listings |
| A second index's growth was measured from the deleted one's size | 1.79x | The floor restarts with the index |

No look was traced to a report that mixed moments: its counts and means come from one gather.

**The fourth cure lengthens yellow, and the fifth applies the rising floor to a second index.** Both shrink the
time in which the promise applies, though no word's ratio decides either. While a server is away, small writes
must go on and nothing can move off it, so some time for moves has to come first.

## Options

| Option | Verdict |
|---|---|
| Move earlier | Kept, and not enough. A bulk lands in 0.1 s, and moves take seconds. |
| Move faster | Not built, for the same reason. Larger batches have caused [storms](when-to-move.md#storms-of-moves). |
| Place an edit or a re-creation anew | Not built. It does nothing for deletes, and aimed re-creations stayed under 1.25x. Two servers could count the listing at once. |
| Make the write wait | Chosen (202b424). |

A leader logs the start of a part and the router sends the rest again, so the protocol needed no new state.
[Placement](../docs/placement.md#when-writes-wait) has the rule and what it costs a bulk of deletes.

## What went wrong

- **Each leader took its full share of the room.** One's report came back while the others' deletes were in
  flight, and it took a second share. The aimed deletes peaked at 1.28x to 1.32x. With a third of a share at a
  time (07ec452) they peak at 1.23x to 1.28x. Readings above 1.3x: 78 of 925 with no waits, 16 of 1,289, and 0 of 1,363.
- **Waits slowed a first load and did not level it.** 120,000 listings into four servers on four cores took 75 s
  against 62 s. With a wider limit it was 84 s against 68 s, and the peak 1.32x against 1.23x: a slower load has a
  lower floor. New listings now pass during fast growth (6b4c939): 69 s and 1.29x. Each is one run. So the
  [rising floor](bulk-load-and-filling.md) stays.
- **The leader must analyse the listing that a write replaces**, at about 55 us for 400 words, on the thread that
  sends heartbeats. A review found that a bulk of large deletes could outlast a lease, and that waiting bulks
  filled the router's window. A part now ends after 512 KiB of replaced listings, and small requests have their
  own window. At 1,000 writes a second, servers used 2% more CPU with waits, in one saturated run each.
- **Bulks waited during outages, when little can move.** An hour of faults at b169757 showed it twice; waits are not
  logged, so both causes are inferred from the times. With a zone killed, 60 deletes took 10.2 s, against a target of 3 s.
  And a wait ran out just after a server's return, so its deletes landed as the cluster turned green: 1.312x, for under a
  second. We first gave such a wait 5 s more (f9f2ce2), which made the first case no better. Now nothing waits while a
  neighbour is out of sync. The means have then settled by its return, and waits start afresh. Keeping health yellow
  until the words are level was rejected: it would cure the check and not the words.

## What waiting costs

Four servers and 100,000 listings of 64 words, at commit 4df4070, one run each. Hashing neither waits nor moves.

| Work | Two choices | Hashing |
|---|---|---|
| Append 10,000 | 2.4 s | 2.5 s |
| Append 10,000, sorted by employer | 5.3 s | 2.7 s |
| 20,000 edits | 7.8 s | 7.2 s |
| Delete 30,000 by query | 13.1 s | 7.1 s |
| Delete one city by query | 3.5 s | 0.5 s |
| Delete all 97,000 by query | 114 s | 16 s |
| Worst ratio | 1.20x to 1.28x | 1.75x to 1.87x |

## Bursts on small servers are not cured

A word at the floor has room for 9 listings, and 12 groups choose for each server. A near-copy has dozens of such
words, so every server is nearly full in one of them. 36 simulated servers of 6,000 listings, one seed:

| Variant | Peak | Seconds above 1.3x, of 126 | Writes that waited | Longest wait |
|---|---|---|---|---|
| No waits | 1.52x | 10 | | |
| Waits, with one listing a group taken as rounding (kept) | 1.36x | 3 | 13% | 4 s |
| The same, with a weight of 12 for near-copies | 1.38x | 1 | 13% | 4 s |
| And with dithered counts | 1.33x | 5 | 13% | 3 s |
| A word grows by at most a quarter a round (d6c0cf2) | 1.41x | 9 | 25% | 9 s |
| No rounding, and a leader takes what no other server can (c801572) | 1.35x | 5 | 38% | 14 s |

Stricter waits do not help, because leaders that are stopped unevenly place unevenly. The last also raised bursts at
20,000 listings from 1.25x to 1.30x.

## Late reports

With reports and censuses every 4 s, bursts on 36 servers of 20,000 peak at 1.24x with waits and 1.25x without,
and with waits 27% of the writes wait for up to 8 s. So this does not reproduce the 1.70x of 108 overloaded
servers, and that run was not repeated. A riser is then steered after 7 s. Nothing makes that sooner, but its writes
now wait until it is steered.
