# Chasing writes

**Problem.** [Timed edits](timed-edits.md) replace the rules that keep a read from going back in time. A step back needs two replies from two members, often microseconds apart, while the members differ.
The simulator's older searches looked at eight random moments of each write, and sent nothing right behind a reply. Its links were all alike, and its clocks drifted by at most 1.4%.

## What was built

[The manual](../docs/simulation.md#chasing-writes) describes the runs. Both share `Lags` and `LaggingRun`.

| Run | Index | Reads | A seed takes |
|---|---|---|--:|
| `ChaseRun` | The real one | At chosen members, and through routers and relays | 8 to 12 s of one core |
| `GuardChaseRun` | `SimIndex`, which leaves out the same edits, and at times none | At chosen members' guards, with no time on the network | 0.4 to 0.7 s |

The first came first, since only it has the index's notes, the routers' waits and scrolls. Its profile is flat, so it could not be made much quicker, and it ran too few seeds to meet the rare rules.
Both use the existing histories, `RaceHistory` and `IdHistory`, which now say when a reply shows a write for the first time. That is the moment to chase it.

Faults at random times found nothing in 400 seeds. Timing them within 30 ms of a write, with longer cuts, found the first bug below in the same 400.

## Bugs

Both are in release 0.3.0 too, and were found only in simulation.

| Bug | Seed |
|---|---|
| [A leader took a joiner's word that an edit could be shown](bugs/joiner-taken-as-a-witness.md) | 6 of `GuardChaseRun` |
| [An owner whose poll outlasted its pair showed an older version](bugs/owner-trusts-a-poll-across-epochs.md) | 634 of the older chasing searches, at level 17 |

These alarms were the simulator's own:

| Alarm | Cause |
|---|---|
| A search that named a map from before a redefinition went back | A router runs such a search again. The direct searcher now drops the answer too. |
| A get lacked a listing that had come back, after a search had shown it | The stand-in did not leave out a write over a tombstone, as the real index does. |
| A new listing was missing after 2.015 s | The clock was 1% slow, and the check allows for 0.7%. Clocks now differ by 2% with none that slow. |
| A search took over 0.5 s beside one failed server | The stand-in for wide searches claimed to show every edit, so its member had to insist. A real index that has just been rebuilt or split does pay that. |

## Runs

| Code | Run | Result |
|---|---|---|
| With the first fix | 1,600 seeds of `GuardChaseRun`, and 120 of `ChaseRun` | None failed. The first checked 21.9M hits and 1.5M gets, through 18,000 handovers, 1,937 splits and 314 rises of the level. |
| The same | Four servers and three routers as processes, for 120 s, with 63 faults: starved threads, cuts, pauses, kills and a redefinition | No step back in 4,708 searches and 5,288 gets, beside 5,520 writes. One run, on four cores. |
| With both fixes | 1,000 other seeds of `GuardChaseRun`, 600 at level 17, and 60 of `ChaseRun` | None failed. |

## Each rule, removed

One rule at a time was switched off in a scratch copy. `GuardChaseRun` ran from seed 0, 40 at a time, until one failed or 200 had passed. The tests run the first 40. Any change to the code changes what a seed does.

| Without the rule that | Seeds that failed | First |
|---|--:|--:|
| A member must show an edit from the earlier bound | 36 of 40 | 0 |
| An answer is kept until the later bound | 30 of 40 | 0 |
| An answer with an edit that has no due time is held | 18 of 40 | 1 |
| What is held goes by what the index shows, and not by the cut | 16 of 40 | 1 |
| The earlier bound allows for drift | 18 of 40 | 4 |
| So does the later | 15 of 40 | 1 |
| So does a reading of another's clock | 37 of 40 | 0 |
| A member whose index lacks a due edit waits or refuses | 36 of 40 | 0 |
| No step is due before the last promise ends | 31 of 40 | 0 |
| A member whose promise has run out polls | 25 of 40 | 0 |
| It does so for edits that it does not know to be committed | 11 of 40 | 1 |
| It owes what the answers name | 10 of 40 | 1 |
| It waits for the due time that they name | 4 of 40 | 3 |
| If it hears nobody, it shows a committed edit | 5 of 40 | 4 |
| It refuses the share for any other | 1 of 40 | 37 |
| A leader shows a step only once it is echoed | 7 of 40 | 1 |
| A write is acknowledged only when it is due | 38 of 40 | 0 |
| A new epoch ends the promise | 4 of 40 | 15 |
| A new epoch makes the old steps owed | 1 of 160 | 157 |
| A new leader promises nothing before its first commit | 3 of 40 | 4 |
| A member that insists waits 0.5 s | 2 of 40 | 3 |
| It must first be heard | 1 of 40 | 21 |
| A leader that hears no echo comes to doubt | 1 of 40 | 11 |
| A move is published only when the edits before it are due | 4 of 80 | 48 |
| A get in doubt polls | 3 of 40 | 17 |
| A get holds an edit that is not due | 16 of 40 | 1 |
| An untimed edit is confirmed | 9 of 40 | 6 |
| An untimed edit is cleared | 8 of 40 | 6 |

The others need whole nodes, or several faults at once. So most of them have a test that arranges those, and that fails without the rule.

| Without the rule that | Seeds | Test |
|---|---|---|
| A page of an export is held | The second of `ChaseRun` | |
| A router or relay keeps an early answer | The 15th of `ChaseRun` | `EarlyAnswersTest` |
| An answer from a server's memory is as early as the first | None of 16 | `EarlyAnswersTest` |
| A scroll's checkpoint waits for its edits | None of 16 | `UnannouncedEditsTest` |
| A member that is told of an edit owes it | 1 of 200 on one commit, none on another | `UnannouncedEditsTest` |
| A member that has left a pair owes every commit | 1 of 160 on one commit, none of 200 on another | `UnannouncedEditsTest` |
| A leader owes what an echo owes | None of 200 | `UnannouncedEditsTest` |
| It makes a step for what it owes | None of 200 | `UnannouncedEditsTest` |
| A last member insists only once the others' leases are over | None of 200 | `UnannouncedEditsTest` |
| One of a pair insists unheard only once the pair has committed | None of 200 | `UnannouncedEditsTest` |
| A joiner's echo is no witness | None of 200 | `JoinersWordTest` |

Nothing catches the removal of two rules. By argument, others cover for them:

- **A split's halves owe all that is applied.** An index that has yet to split leaves nothing out, and says so, so its answer is held anyway.
- **A new leader owes all before its first entry.** It commits only on every follower's report, whose echo owes the old steps.

## The model

A throwaway model of the rules as built had one listing, two shares, gets, a move, a joiner, pairs, evictions, handovers and insisting. A split was a new epoch in which the indexes forget their notes, so the two halves were not modelled.
No read went back, and no search had the listing twice or lacked it, in 10,000 trials with 793,006 replies, 4,587 published moves and 1,799 joins.

With 16 rules left out in turn, from 1 to 766 of 1,000 trials failed. It missed the joiner's bug in 1,000 trials, which the simulator had found in the real code. So the simulator is kept, and the model is not.

## What this cannot show

A simulated thread is interrupted only where it waits. `GuardChaseRun` stalls a search between its steps, but a race inside one step, between a search thread and the loop, would show only on real processes.
The chases have no `inner_hits`, `collapse` or paged-out bases, and their indexes hold under 100 listings.
