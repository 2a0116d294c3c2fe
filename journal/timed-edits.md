# Timed edits

**Problem.** On 48 machines at 139 writes a second for each server, the typical search took 211 ms, against 41 with no writes. The routers' own figures put 56 ms on waits for edits, and 68 on waiting before a cover, most of it for owners that were waiting for edits.
An unsafe build that skipped those waits took a search from 435 to 117 ms on full machines. The [old rules](covers-and-versions.md) assume that an edit gets from a log to an index within 50 ms, and on busy machines it takes 70 to 100. So their exceptions were the usual case.

Promise 2 makes each listing a register that three members read without talking to each other. Some reads must then wait, for at least the time by which the members' clocks are unsure of each other. The old rules waited for a message through a busy server's queues instead, which is ten times as long.

## Options

The figures are p50 and p99 in ms, from a prototype on nine servers that each ran for about a tenth of the time, at 600 searches and 1,000 writes a second.

| Option | Figures | Why not, or why |
|---|---|---|
| The old rules | 109, 241 | |
| No waits, which is unsafe | 38, 91 | The floor. |
| Owners give way as soon as they log an edit | 100, 218 | Every owner then waits as a cover does. |
| Owners trust a poll for 500 ms | 77, 184 | Under half of the gap, and covers wait as before. |
| **The leader announces a moment, a little ahead** | 46 to 53, 124 to 139 | Chosen. |
| The same, but the moment is fixed at the commit | Not built | It saves two of twelve messages. But under a bulk of edits all three indexes would lack a due edit, and every search would wait for them. |

## What was built, and where it differs from the prototype

[The manual](../docs/replication.md#timed-edits) has the rules. [The simulator chases writes](chasing-writes.md) through them, and each was removed in turn.

| Question | The prototype | Built | Why |
|---|---|---|---|
| When does a group begin? | At a new epoch | At a position in its log, which every `Append` names | An entry is then under one rule on every member, for good. At an epoch's edge, one member would still show an edit early while another hid it. Raising the level also needs no change of the map. |
| What does the leader send? | The last step, and the one before | Every step that is still ahead | No rule is needed for a lost or overtaken message. Promises move in strides of a quarter, so there are about five steps. |
| When is a step due? | One notice after it is made | When the last promise ends | It is never later than it must be. It also needs no message of its own, since it can wait for the next renewal. |
| What does safety need of the index? | That it can hide every edit | Only that it says what it shows | A rebuilt or split index has no notes, and a mass delete has too many. Such an answer is held, and [nothing else changes](hiding-edits.md). |
| How are the 2 s kept for a member that is passed over? | A second deadline, with a doubt of its own | It still releases the entry, once it knows the step | The old debt then covers it. A write waits for that member's loop, which it has just done for the sync, and not for its index. |
| What if no step comes? | Reads wait for the failover | A member insists, and waits 0.5 s | With the coordinators down there is no failover. Exports and rebuilt indexes cannot give an older version. |
| What does a get give? | The edit, when it is due | The same, but the version before it if no step comes soon | See below. |

Insisting gives the leader something to doubt as well. Each echo carries what its follower owes and a reading of the leader's clock, so it is as good as a poll, and a leader under writes never polls.

## Wrong guesses

- **That gets could simply wait.** With insisting, a get behind a frozen member took 0.6 s, where `FailoverTest` allows 100 ms. So a get reads the replaced version, which the store already kept for searches' hits. It now keeps tombstones too.
- **That a get could then always give the older version.** [Updates starved](bugs/update-starves-beside-a-feed.md), since each was built on a version that was already replaced.
- **That a step always excuses the third index.** The step at the start of an epoch waits for no index. After a split, all three members released an edit that no index had. A member is now excused only for what the other two have released.
- **That it was enough to tell the others what they owe.** A leader that insisted and then froze left followers that owed an edit and did not know it to be due, so their gets waited. The due time now goes with it.
- **That any message to a follower can stand for a probe.** Renewals put off for good the probe that asks again for a lost report, and [the group took no more writes](bugs/renewals-hide-a-lost-report.md).
- **That a leader need doubt only edits without a step.** One that is cut off can make a step for an edit that its followers have already shown. So it doubts all that it would leave out. This was found on paper.

## The notice

It affects only speed: a long one delays each acknowledgement, and a short one leaves searches in doubt. Settings were switched on a running cluster, in turns.

The first table is of the nine slow servers, on a host where the old rules gave a p50 of 159 to 215 ms. Cells are the median and range of three steps of 10 s, in ms. Doubts are for each server, of about 115 frames a second.

| The notice | p50 | p99 | Write p99 | Doubts a second |
|---|---|---|---|--:|
| None, so that followers poll | 156 (146 to 163) | 300 (295 to 314) | 1,787 (1,719 to 4,338) | 182 |
| At most 100 ms | 82 (78 to 85) | 177 (177 to 192) | 1,888 (1,815 to 1,967) | 58 |
| The shorter of the followers' wishes | 70 (70 to 72) | 189 (179 to 217) | 2,689 (2,077 to 4,559) | 31 |
| The same, renewed twice as often | 66 (60 to 77) | 154 (146 to 181) | 3,006 (2,636 to 3,088) | 30 |
| The longer of their wishes | 63 (60 to 67) | 160 (142 to 165) | 3,250 (2,681 to 3,385) | 19 |
| No waits, which is unsafe | 52 (51 to 54) | 123 (112 to 123) | 2,554 (2,540 to 3,451) | |

So the promises are the whole gain, and doubt is all that is left of the waits. Searches waited for an index less than once a second.
Writes pay for it. Those servers hold 5,000 listings each, so most parts of a bulk wait for balance and are logged in several rounds, and each round waits for its step.

On [48 machines](timed-edits-on-48-machines.md), no setting moved p50 or p99 by more than two steps differ. The counters did move. They are for each server, over two steps of 20 s.

| The notice | Its mean, ms | A part's acknowledgement, ms | Doubts a second | Renewals a second | Servers' cores busy |
|---|--:|--:|--:|--:|---|
| The shorter wish | 29 | 69 | 13 | 235 | 57, 59 |
| The longer wish | 36 | 72 | 5.5 | 150 | 57, 59 |
| At least 150 ms | 150 | 163 | 0.3 | 3 | 53, 53 |

Renewals cost about 0.7 ms of CPU for each write, but 150 ms took write p99 past 1 s. So the leader takes the longer wish, and at least 1.5 times what an edit lately waits for its step, which is about 70 ms there.
That is a trade of writes' time for searches'. `a7936ef7` has the other choice, the shorter wish with no floor.

At first a wish jumped to what the last lapse would have needed, and halved every 2 s. One hiccup then slowed a calm cluster's writes for ten seconds, and a lone edit took 19 to 22 ms just after the slow steps, with nobody searching.
Now it grows by half for each doubt, and a server that is not being searched wants none.

## What it does not help

- **A mass delete.** Deleting 40,000 of 150,000 listings beside 500 searches a second, the median second's p99 was 105 ms against 139, and the worst 246 against 258. The delete took 28 s against 24.
  On full cores, deleting 90,000, it was 508 against 397 ms, and 2% of searches were refused against none. Each is one run on a shared machine, before the notice's last changes.
- **Growth.** It [bounds the stall](bugs/k20-growth-stalls-writes.md), and does not end it.
- **The size of the source.** The old rules must stay while feature level 17 is spoken, and for the edits of a group that has stopped whole.

The prototype's stall of 10 s, in which a delete got a 429 after a restart, was not traced in the prototype. Its leader also renewed promises in place of probing, which may be the cause.
