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

## Against 0.3.0

On slow servers, searches take a third of the time that they do in 0.3.0 (`be0724e9`), and the slowest writes nearly three times as long. On a calm cluster, writes beside searches take about twice as long, and searches gain nothing.

The commits took turns, 0.3.0 first, three times each, on a virtual machine of 32 cores (AMD EPYC) whose host has other tenants. Each checkout was built with `bin/evenkeel --version`.
Every run is listed, in order. A difference counts only if the median is outside the range of 0.3.0. Times are in ms unless marked.

### Slow servers

A script that is not in the repository starts nine servers and two routers on 16 cores, with relays forced by `-Devenkeel.directOwners=1`. It loads 45,000 listings of 200 words, and warms them twice for 45 s at 1,000 searches and 1,500 writes a second.
It then measures two steps of 12 s with `bin/evenkeel bench --rate 600 --writes-per-second 1000 --stalls`. Options such as `--slow server-0=12` make the servers 12, 8, 8, 8, 11, 8, 8, 8 and 10 times as slow.

An earlier comparison timed the first version, before the notice was tuned:

| Measure | 0.3.0 | The first version | Median, if outside the range |
|---|---|---|---|
| Search p50 | 176; 159; 215 | 75; 79; 77 | 56% less |
| Search p99 | 365; 365; 517 | 178; 195; 185 | 49% less |
| Write p99 | 1,800; 1,698; 2,380 | 3,501; 3,366; 4,049 | 1.9 times as long |

The tuned version, `7ba85849`, was timed while the host was short of CPU. The first run of 0.3.0 was stopped at 300 s, before its second step ended.

| Measure | 0.3.0 | `7ba85849` | Median, if outside the range |
|---|---|---|---|
| Seconds that the cores waited for the host, in all | 2,415; 610; 550 | 615; 395; 397 | Lower |
| **The first step** | | | |
| Search p50 | 3,310; 1,880; 1,231 | 1,319; 992; 221 | Lower |
| Search p99 | 5,792; 6,140; 3,488 | 2,265; 3,004; 682 | Lower |
| Searches refused | 5,574; 4,814; 26 | 0; 996; 0 | Lower |
| Write p99 | 43,975; 22,512; 15,450 | 21,348; 22,217; 13,050 | |
| **The second step** | | | |
| Search p50 | stopped; 441; 268 | 136; 74; 74 | Lower |
| Search p99 | stopped; 1,223; 564 | 413; 179; 207 | Lower |
| Searches refused | stopped; 0; 0 | 0; 0; 0 | |
| Write p99 | stopped; 9,650; 3,234 | 10,412; 4,248; 6,087 | |

No search failed in any other way. These runs agree with the earlier ones that searches gain, but they do not say by how much: both commits were overloaded in the first step, and 0.3.0 waited longer for the host.

So the comparison was made once more, on `b0449f5b`. The host was calm but for the first run of 0.3.0, whose cores waited 356 s. Cells are the mean of a run's two steps. No search was refused or failed in them.

| Measure | 0.3.0 | `b0449f5b` | Median, if outside the range |
|---|---|---|---|
| Search p50 | 211; 199; 175 | 67; 67; 61 | 66% less |
| Search p99 | 453; 416; 410 | 177; 181; 152 | 57% less |
| Write p99 | 2,098; 3,885; 1,958 | 4,404; 5,562; 5,616 | **2.7 times as long** |
| Write p99 in the second warming, with no slow server | 102; 91; 92 | 328; 301; 307 | **3.3 times as long** |

The tuning, and the [beat for bulks](steady-write-messages.md), bought searches a little more and cost writes a good deal. They were not timed apart.
A part that waits for balance is logged in rounds, and each waits for its step before the router sends the rest. Left to try: acknowledge a step as soon as it is echoed, and have the router hold only its client's reply, as it holds an early answer.

### A calm cluster on 12 cores

This compares all of `7f2fcf47` with 0.3.0, so it includes the other fixes. A run begins with the commands in [What the fixes in 0.4.0 cost](cost-of-the-fixes-in-0.4.0.md#method).
It then starts a new cluster with `taskset -c 0-11 bin/evenkeel up --dir cluster --servers 3 --routers 2`, and a Python client edits 48 listings, each with its own `PUT /INDEX/_doc/ID`.
For 5 s, 12 threads edit and 8 search, each waiting for its last reply. Then one thread edits for 6 s alone, and for 6 s beside one that searches. It does that twice, and the second time counts.

The first run of 0.3.0 met a busy host, and was stopped at 222 s, before the single edits.

| Measure | 0.3.0 | `7f2fcf47` | Median, if outside the range |
|---|---|---|---|
| Seconds that the cores waited for the host, in all | 798; 0.8; 0.4 | 13; 2.1; 0.5 | |
| Load, listings/s | 3,172; 9,111; 8,752 | 6,319; 8,271; 8,450 | |
| **Flat out, the last 10 s** | | | |
| Correct searches/s | 31,251; 41,958; 43,882 | 32,180; 40,119; 43,959 | |
| CPU per search, µs | 220; 170; 165 | 218; 178; 168 | |
| Search p99 | 74.8; 74.3; 82.1 | 75.1; 74.8; 79.7 | |
| Write p50 | 52.5; 44.3; 42.4 | 98.6; 94.9; 95.0 | 2.1 times as long |
| Write p99 | 88; 101; 83 | 141; 135; 146 | 1.6 times as long |
| **At 10,000 searches/s, for 25 s** | | | |
| CPU per search, µs | 407; 340; 328 | 352; 360; 375 | |
| Search p50 | 5.7; 3.4; 3.1 | 3.9; 3.9; 4.2 | |
| Search p99 | 17.3; 12.6; 11.9 | 11.8; 13.0; 12.7 | |
| Write p50 | 34.7; 26.2; 25.1 | 44.0; 43.9; 48.4 | 1.7 times as long |
| Write p99 | 57; 50; 43 | 77; 79; 79 | 1.6 times as long |
| **Single edits** | | | |
| Alone, p50 | stopped; 4.4; 3.6 | 5.8; 5.1; 5.8 | 1.8 ms more |
| Alone, p99 | stopped; 14.2; 12.5 | 14.4; 13.6; 16.0 | 1 ms more |
| Beside a searcher, p50 | stopped; 4.9; 5.2 | 9.3; 9.4; 9.8 | 1.9 times as long |
| Beside a searcher, p99 | stopped; 14.0; 15.2 | 18.9; 19.9; 19.6 | 5 ms more |
| Edits by 12 threads in 5 s, on the cold cluster | stopped; 2,470; 2,560 | 844; 817; 792 | A third as many |
| Searches by 8 threads beside them | stopped; 2,652; 2,833 | 4,869; 4,465; 4,287 | 1.6 times as many, from a client that had fewer edits to send |

All six runs held the fixed rate. None of `bench`'s 9.8M searches had a wrong, stale or partial answer, and 1,200 were checked exactly. None of the Python client's counted searches went back.

The disturbed run widens the range of 0.3.0, and may hide a loss. Against its two calm runs alone, the load and the flat-out rate are 7% lower, a search takes 6 to 8% more CPU, and p50 at the fixed rate is 0.7 ms higher.
The other fixes alone showed a like loss flat out, but added only 1 ms to a write, so the slower writes are probably the notice's.

## What it does not help

- **A mass delete.** Deleting 40,000 of 150,000 listings beside 500 searches a second, the median second's p99 was 105 ms against 139, and the worst 246 against 258. The delete took 28 s against 24.
  On full cores, deleting 90,000, it was 508 against 397 ms, and 2% of searches were refused against none. Each is one run on a shared machine, before the notice's last changes.
- **Growth.** It [bounds the stall](bugs/k20-growth-stalls-writes.md), and does not end it.
- **The size of the source.** The old rules must stay while feature level 17 is spoken, and for the edits of a group that has stopped whole.

The prototype's stall of 10 s, in which a delete got a 429 after a restart, was not traced. Its leader also renewed promises in place of probing, which may be the cause.
