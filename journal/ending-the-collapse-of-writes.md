# Ending the collapse of writes

On 288 servers a first load stored 72,000 listings in 190 s, and a level cluster at 20 writes a second for each server had a p99 of 41 s.
Each [census](claims-on-room.md) took three quarters of every server's room, and all of it for a stuck word. Each waiting write polled, which made censuses slower.

## Options

| Option | Verdict |
|---|---|
| Track a word only 10 s after it qualifies | No first-load write waits in a model, but the bound becomes a deadline. Rejected. |
| Caps on servers, credit at leaders, a bank at the root, deltas streamed every 25 ms | 1.06 to 1.18 of hashing's time in a model without failures or CPU costs. Not built: a group's paid-in credit must follow its lead, the bank must follow the root, and each tree node keeps its children's state. |
| **Caps and credit on servers, kept through a census** | Chosen. The same invariant, and all state follows from a server's own counts, so a leader or root hands nothing over. It keeps one round trip for each part, and whole vectors in each census. |
| Prepaid passes | Not built. Claims are 42 of a server's 990 messages a second at 20 writes a second. |

A server answers a census with the bounds that it holds. A deal lowers one side of a word's room at once, and raises the other only as far as those answers allow.

| Event | Why the bound holds |
|---|---|
| A new leader | It holds no bounds. The old one's grants lapse after 10 s. |
| A new root | Rounds are ordered by map version, and a server refuses an earlier one. Before, two roots could each deal the same room. |
| A late server | Nothing is dealt for 3 s. We first let servers with no deal take such a deal, and `PromiseUnderFaultsTest` reached 1.292x. |
| A restart | The server has no room until its next deal. |
| An added server | Only a census of all ends its filling, which fences off those that began without it. |

That test at first checked only the counts, and missed four deliberate breaks. It now checks the bounds after every deal.

## What each change gained

The scale simulator's costs were not calibrated, so compare only within a row. Each figure is one seed.

| Change | Measure | Before | After |
|---|---|---|---|
| No surrender, parking by word, resending by number (not measured apart) | Six real servers, cold, 3,000 listings: CPU; bytes for each | 14.4 ms; 47.5 kB | 11.8 ms; 22.4 kB |
| A census passes the counting thread's queue | Six real servers: censuses in a load of 120,000; writes that waited | 90; 39,600 | 111; 33,200 |
| Reports taken together, and no forced moves for a word that a load raises | 24 simulated servers, first load: planning thread | 32% of a core | 9% |
| A small room goes wholly to the cap while nobody deletes, and a scan stops at the first short word | 36 simulated servers: listings after 60 censuses | 24,000 | 50,900 |
| Waking rests after each write that must wait again | 12 simulated servers, 12 loaders: listings after 3 s | 2,116 | 2,731 |
| Censuses 25 ms apart, not 10 | The same | 2,731 | 3,369 |
| A part that was granted nothing waits its turn too | The same | 3,369 | 4,508 |
| Leaders limit their work in progress | 6 simulated servers, 50 routers, 60 loaders: writes a second, where 3 loaders get 3,100 | 0 to 250 | 2,600 over 14 s |
| | Single writes at three times the peak of 1,200 | 200 to 870 | 1,220 to 1,460 |
| A server in a mass delete offers room under its caps | `simulate employer`, 6 servers of 6,000, four seeds | 3.9 to 5.0 s | 2.8 to 3.6 s |
| Routers behind a busy id hear only when their turn is near | 288 simulated servers, 5,760 writes a second: p99, where hashing has 87 ms | 1.0 to 1.7 s | 106 to 159 ms |

A first load of 288 simulated servers by 100 loaders wrote 31,000, 40,000 and 60,000 copies a second in its first three steps of 2 s. It was not run further.

## On real processes

`bin/balance-cost`: six servers, one router and 120,000 listings on six cores, one run each. Other work shared those cores, at load averages of 80 to 100, so differences under a third mean nothing.
CPU is in µs a write. The last column was taken before the last two rows above, and before the changes to refusals below.

| Phase | Hashing | ed300521 | Now |
|---|---|---|---|
| First bulk of 500, on warm servers | 0.2 s | 1.5 s | 0.5 s |
| First load | 39 s; 1,042 | 92 s; 2,670 | 57 s; 1,849 |
| Expiry of 30% | 6.9 s; 700 | 9.9 s; 1,229 | 14.7 s; 1,728. Three earlier builds: 8.2 to 10.5 s; 1,030 to 1,205 |
| 20,000 near-copies | 4.8 s | 14.9 s | 10.5 s. None refused in any |
| 20 writes a second: a server's core; writes that waited, of 3,600 | 19% | 28%; 82 | 21%; 1 |
| Stored at three times the peak | 48%, not traced | 24% | 93% |

A later run with all changes loaded in 50 s and stored 91% in the overload, but its one router's median 429 took 20 s. Its expiry took 18.5 s.
So an expiry seems to be slower than in ed300521. That was not traced: room now takes two rounds to change sides, and waking rests after each refusal.

The aim of 1.25 times hashing is missed. A first load is bound by rounds until a server has some 5,000 listings: hundreds of words are then near a mean of 32, and let it grow by 7% a census.

## What failed

- **One deadline of 10 s from a request's arrival** refused 29 to 82% of large loads that were making progress. Counting from a group's last progress still refused a few writes that lost every race, and once 8%.
  Room now goes to the part that has gone longest without any, and a bulk waits while others get some, for up to 120 s.
- **Waking by word is not enough.** A part has dozens of writes under different words, so every deal woke nearly every part. With four times the loaders, a first load is still a quarter slower.
- **Less credit for a server under the mean,** and credit weighted less by past deletes, gained nothing in twelve seeds of `employer`.
- We took the gate for the whole collapse. With 50 routers, attempts also expired in a leader's queues, and every router sent its bodies again.
- We blamed a forwarder for the tail on 288 servers, and two changes to routers' probes did nothing for it. The busiest server's own messages showed the cause: fifty routers retrying an often-edited id every millisecond.
