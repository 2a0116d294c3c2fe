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
| A late server | Its old figures stay true. It is left out of the means, which suspends the bound, only after writes have waited for 2 s. Health is yellow by then. |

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

`bin/balance-cost` with four servers on three shared cores, one run. CPU is in µs a write. Since then a deleted listing is analysed once and not twice, and a claim goes through its words once.

| Phase | Hashing | Two choices |
|---|---|---|
| First bulk of 500 | 0.4 s | 1.9 s |
| First load of 80,000 | 56 s; 1,038 | 81 s; 1,524 |
| 20,000 near-copies, none refused | 18.1 s; 1,157 | 16.9 s; 1,155 |
| Expiry of 30% | 8.7 s; 581 | 16.2 s; 1,194 |

The aim of 1.25 times hashing is missed. Of the load's 39 more seconds of CPU, counts and claims had 11, folds 8, the network 5 and the replication loop 5. No one method had more than two.

## A load on starved machines

The simulator had hidden [the crawl](bugs/first-load-crawls.md) in three ways. Its machines were quick, and work inside libraries was nearly free. And on 48 servers a bulk's parts had five listings each, where on 288 they have one.
These runs have 2,083 listings in flight for each server, or 833 on 72, and `--cost THOUSAND_STEPS=1.5 --cost STOLEN=350000`. Hashing then stores about 310 a second for each server, in parts of five to eight.

| Change | Servers | Listings a second for each: before, after |
|---|---|---|
| A waitlist. Renewals had taken 30% of a server's CPU. | 48, then 32 | 23, 73 |
| Leaders survey only stuck words in a load | 32 | 65, 85 |
| A teller rests 20 times as long as it works | 32 | 85, 91 |
| Gaps between statements double until one is answered | 72, of uneven speeds | 15, 18 |
| Refused claims stay in the window. Four in five had been refused. | The same | 18, 23 |

With the first three changes, 288 cold servers of one core took 135 s for their first 1.56M listings, and then reached 25,000 to 35,000 a second. When the load was resumed, it fell to 10,000 for good.
The root's thread spent half of its time merging sketches, and later nearly all of it merging lists of 5,700 stuck words. Its rounds came up to 16 s apart, so caps trailed, so more words were stuck. It left out half of the servers as late.

| Now | Reason |
|---|---|
| The cluster samples 500 writes a second for risers, and reports at most 512 stuck words. Each is merged once. | The root's work must not grow with servers or waits. |
| A word is stuck only near its limit. | No move helps a cap that trails. |
| A server that goes on sending is late only at 7 s, and a large cluster leaves none out for caps. | The delay may be the root's own. |
| Only ten stuck words are judged at once on 288 servers. | Each takes a maximum flow over all groups, on the root's thread. |

With all of that, the 72 starved servers store 39 to 52 a second each from the 5th second on. But new caps take ever longer, up to 4 s, and after 50 s three or four healthy servers are evicted for silence.
That happened in each of three runs, and its cause has not been found. On 48 ordinary servers of 20,000 listings, 20,000 copies from 50 routers take 4.7 s, and none is refused.

The changes in that table have not been run on machines. `WideBankTest` runs the bank alone on 2,000 servers: its busiest node has 22% fewer messages than among 288, since the tree is deeper and narrower, and a load gets 7% less far in 2 s.

## What failed

- **We took a first load to be bound by rounds.** At 50 rounds a second it grew by 0.4% a round. Listings went wherever they still fitted, 250 words came to rest at their caps, and over nine claims in ten were refused.
- **A window alone was worse.** A part that was woken twice left its first grants unused for a second, and they filled the window.
- **Plans that ended with their attempt** gave back up to 60% of their grants on busy cores. A plan now outlives its router's renewal.
- **A waitlist for turns alone** did nothing on 288 servers, where five waiting writes in six had their turn and then lacked room.
- **Keeping even the slightest refused claims in the window** cut refusals by a third, stored no more and tripled the moves. Fewer reports on top of that stored 4% more. Neither was kept.
- **Keeping the last three listings of room,** and not one, had 70% of claims refused and halved the load.
- **Wider ties in the rule,** of six listings, changed nothing.
- **Credit that stayed with a server for a second after its refusal** made `simulate employer` (6 servers of 6,000) take 11.2 s to delete, and asking for more made it 18.8 s. Giving unused credit back at once makes it 5.6 to 7.5 s in three seeds. The census took about 3 s.

## The rules as built

Each word has a **cap**, which no server may pass. Each server pays most of its count into a **bank** at one server, the root, and keeps the rest as **credit**, which deletes spend.
A cap is within 1.29x of the bank over the number of servers. A word that is well below the tracked ones, or has 41 listings or fewer on every server, needs no bank.

| Write | How it gets room |
|---|---|
| Up to six to a group at once | From a **pass**. A server lends each leader a little room for every word, and the leader uses it again once the write is counted. Nothing is asked. |
| More, or one with a word that is short of room, or one after 8 s without a write | The leader asks, in one round trip for all of a request's writes to a group. A new listing that is refused tries the other two members. |
| New listings in bulk | They also take turns. A leader has at most 4% of a server's share of the index in flight, or 12 listings. The more claims are refused, and the longer new caps take, the longer each counts as in flight. |

Servers send the words that have changed by 1% up a tree: once a second, or as often as every 20 ms while writes wait or many listings change, if the servers keep up. The root raises a cap as soon as the bank covers it.
It lowers one by announcement, and pays out the freed credit when all servers have acknowledged that. Nobody pauses meanwhile.

| Event | What happens |
|---|---|
| A group's leader changes | Nothing is handed over. The old one's room lapses within 20 s. |
| A server starts, stops, joins or is drained, or the root changes | The accounts are drawn up again from the servers' counts. Servers keep their room meanwhile, but one that has just started has none. |
| A server is slow | Caps still rise. They fall only as it answers, which sets the pace of a mass delete. |
| It is **late**: silent for 3 s, or 7 s behind | Health is yellow, and names it, until it is back and the words are level. Once deletes have waited for 2 s it is left out of the means. With up to 16 servers, any write that waits has that effect. |
| It passes on other servers' figures | Another takes that over, once it is late. |

No write waits while the cluster is not healthy:

- A member of the leader's own groups is away, or of any group with up to 24 servers.
- Filling servers lack 3% of their neighbourhood's listings. Once they have their groups, they must also lack more than 2,000.
- A neighbour has been counting its words again for 3 s, or at all while it is filling.
