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

[The manual](../docs/replication.md#timed-edits) has the rules.

| Question | The prototype | Built | Why |
|---|---|---|---|
| When does a group begin? | At a new epoch | At a position in its log, which every `Append` names | An entry is then under one rule on every member, for good. At an epoch's edge, one member would still show an edit early while another hid it. Raising the level also needs no change of the map. |
| What does the leader send? | The last step, and the one before | Every step that is still ahead | No rule is needed for a lost or overtaken message. Promises move in strides of a quarter, so there are about five steps. |
| When is a step due? | One notice after it is made | When the last promise ends | It is never later than it must be. It also needs no message of its own, since it can wait for the next renewal. |
| What does safety need of the index? | That it can hide every edit | Only that it says what it shows | A rebuilt or split index has no notes, and a mass delete has too many. Such an answer is held, and [nothing else changes](hiding-edits.md). |
| How are the 2 s kept for a member that is passed over? | A second deadline, with a doubt of its own | It still releases the entry, once it knows the step | The old debt then covers it. A write waits for that member's loop, which it has just done for the sync, and not for its index. |
| What if no step comes? | Reads wait for the failover | A member insists, and waits 0.5 s | With the coordinators down there is no failover. Exports and rebuilt indexes cannot give an older version. |
| What does a get give? | The edit, when it is due | The version before it | See below. |

Insisting gives the leader something to doubt as well. Each echo carries what its follower owes and a reading of the leader's clock, so it is as good as a poll, and a leader under writes never polls.

## Wrong guesses

- **That gets could simply wait.** With insisting, a get behind a frozen member took 0.6 s, where `FailoverTest` allows 100 ms. So a get reads the replaced version, which the store already kept for searches' hits. It now keeps tombstones too.
- **That a step always excuses the third index.** The step at the start of an epoch waits for no index. After a split, all three members released an edit that no index had. A member is now excused only for what the other two have released.
- **That it was enough to tell the others what they owe.** A leader that insisted and then froze left followers that owed an edit and did not know it to be due, so their gets waited. The due time now goes with it.
- **That a leader need doubt only edits without a step.** One that is cut off can make a step for an edit that its followers have already shown. So it doubts all that it would leave out. This was found on paper.
