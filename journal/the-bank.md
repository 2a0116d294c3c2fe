# A bank in place of the census

After [the collapse was ended](ending-the-collapse-of-writes.md), a first load still cost 2.9 times hashing's CPU and a delete 5.8 times. A census took three trips through the tree with whole vectors,
waited for its slowest server, and was repeated for all while any one write waited. Every write also asked its server for room.

## Options

| Option | Verdict |
|---|---|
| Quicker censuses | Rejected. They wait for the slowest server, and cost the same whatever has changed. |
| Track a word only 10 s after it qualifies | 1.05 to 1.07 of hashing's time in a model, but the bound becomes a deadline. Rejected. |
| A bank, with all credit at leaders | 1.06 to 1.18 in a model without failures or CPU costs, and no delete asks. But no leader counts its groups' words. Each restart, and each word that joins the list, would need a count of all servers that is fenced against deletes in flight. Not built. |
| **A bank, with credit at the server that serves the listing, which lends some to leaders** | Chosen. All state follows from a server's own counts. A bulk of deletes asks once for each group, and its claims then spare that server an analysis. |
| Passes that are good for any write without a tight word | By calculation, 24 passes need 24 credits for every word, and the rarest tracked words have about 25 on a server of 50,000. So a loan has an allowance of 0 to 6 for each word. |

## Why the bound holds

| Event | Reason |
|---|---|
| A message is lost, repeated or overtaken | Payments, wishes and grants are cumulative. A receiver takes a message only if it lacks no earlier change, so it holds a state that the sender once had. |
| A new leader | It holds only a loan, which the server sets aside until it is ended or has long expired. |
| A new root | A server that has joined its term ignores earlier ones. It pays out nothing until all have acknowledged its caps. |
| A restart | The server has paid in all that it counts, and has no room until every word that needs a bank is listed. |
| An added server | Its filling ends when each word's bounds have been seen to hold, in a term that has it. |
| A move | The old server takes the listing out of the bank at once. The new one pays it in when the root has seen that. |
| A late server | Its old figures stay true. It is left out of the means, which suspends the bound, only after writes have waited for 2 s. |

`PromiseUnderFaultsTest` checks what servers could do with their room, after every step. It found three holes in the first version. After a restart of all servers, deletes were free until the words were listed.
A restarted server took its whole count as credit. And a term that had heard from nobody called itself sound.

## What each change gained

A first load in the scale simulator, in new listings a second for each server, over steps of 2 s. Each row is one seed, and includes the rows above. Hashing stores 750 on 12 servers, with their cores full.

| Change | Servers | Steps |
|---|---|---|
| The bank alone | 12 | 78, 52, 47 |
| A window on new listings, of 8% | 12 | 32, 11, 25 |
| One plan for each part, with no grant left behind | 12 | 219, 289, 264 |
| The same with a window of 4%, or 2% | 12 | 142, 277, 282; or 76, 111, 196 |
| Slower beats when many words change, and other leaders taken to add usual words | 12 | 224, 361, 362, 289 |
| New lists every 2 s, unless a word nears its cap; a window of 6% | 12 | 222, 383, 481, 368 |
| The same | 48 | 146, 220, 222, 119 |
| The window slows with refusals; cheaper claims and planning | 48 | 120, 222, 265, 228, 221, 205 |
| The same | 288 | 95, 143, 112, 8 |
| The last room is kept for listings with no other choice | 48 | 115, 205, 244, 214, 203 |
| The same | 288 | 86, 122, 140, 4, 5, 22 |
| [No forced moves for rising words, and arrivals counted once](bugs/first-load-crawls.md) | 288 | 83, 134, 134, 104, 102 |

On 36 simulated servers of 50,000 listings at 20 writes a second each, passes cut a server's asks to one in the three seconds that were sampled, and to under one in two seconds over the run.

## On real processes

`bin/balance-cost` on four cores, one run, before the last change above. The machine's load average was over 100, and varied between the two clusters. CPU is in µs a write.

| Phase | Hashing | Two choices |
|---|---|---|
| First bulk of 500 | 0.4 s | 1.7 s |
| First load of 120,000 | 51 s; 868 | 94 s; 1,729 |
| 20,000 near-copies, none refused | 7.0 s; 619 | 15.4 s; 1,422 |
| Expiry of 30% | 8.3 s; 533 | 21.6 s; 1,343 |

The aim of 1.25 times hashing is missed. A third of the load's difference was in folds, which the quicker run had not caught up with. Counting and the network threads had another third.

## What failed

- **We took a first load to be bound by rounds.** At 50 rounds a second it grew by 0.4% a round. Listings went wherever they still fitted, 250 words came to rest at their caps, and over nine claims in ten were refused.
- **A window alone was worse.** A part that was woken twice left its first grants unused for a second, and they filled the window.
- **Plans that ended with their attempt** gave back up to 60% of their grants on busy cores. A plan now outlives its router's renewal.
- **Keeping the last three listings of room,** and not one, had 70% of claims refused and halved the load.
- **Wider ties in the rule,** of six listings, changed nothing.
- **Credit that stayed with a server for a second after its refusal** made `simulate employer` (6 servers of 6,000) take 11.2 s to delete, and asking for more made it 18.8 s. Giving unused credit back at once makes it 5.6 to 7.5 s in three seeds. The census took about 3 s.
