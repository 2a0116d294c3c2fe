# Pacing a first load

On slow simulated servers, [a first load](bugs/first-load-crawls.md) jammed at about 700 listings a server, and fell to 7 a second for each.

## Why

Caps follow the counts by one trip through the bank, so they trail by the growth in that time. We modelled the rule alone, on 36 servers with exact counts and the benchmark's texts.
These are the shares of listings, between 800 and 1,600 a server, whose first choice had room for fewer than two, and for which no member had any:

| Caps trail by | First choice refused | No room |
|---|--:|--:|
| 0 | 0% | 0% |
| 3% | 7% | 0% |
| 6% | 76% | 20% |
| 10% | 99% | 92% |

So an index can grow by about 5% a trip, and no more. Other forms of the rule at best halved the refusals at 3%. The window assumed a trip of 20 to 320 ms, where slow servers took a second or more.
Refusals then used up their CPU, which made trips longer still.

## What each change gained

These are new listings a second for each server, for one seed, with `--cost STOLEN=550000 --cost THOUSAND_STEPS=1.5`. The bank's fan-out was lowered to give its tree two or three levels, and most parts had one listing, as on 2,000 servers.
Steps are of 6 s on 36 servers, and 3 s on 288. Hashing stores 52 to 102.

| Change | Servers | Steps |
|---|---|---|
| None | 36 | 28, 43, 42, 29, 21, 19, 12, 8 |
| The root tells how long caps take, and refusals hold listings back by that. A window of 4%, and fewer reports. | 36 | 29, 42, 46, 43, 45, 43, 37, 32 |
| Statements at most twelve times a trip, and rests between plans | 36 | 27, 40, 46, 42, 44, 45, 43, 35 |
| The same | 288 | 17, 13, 11, 11, 13, 18, 20, 24 |
| The root pools its sketches once a second | 288 | 17, 17, 18 |
| No search for risers while 2% of a server's listings are written each second | 36 | 42, 57, 50, 47, 43, 41, 37, 35 |
| The same | 288 | 31, 45, 46, 44, 44, 40, 38, 37, 37, 36, 36, 35 |

In a tiny index nearly every word is unlisted and frequent, so all looked like risers. At 150 listings a server, 3,000 words were listed. A review took the root 230 ms, between the rounds that raise the caps.

The last steps probably fall because the clients' bulks come to wait on the slowest machine: the mean server's CPU falls too, and so it does with hashing.
On twelve quick servers, the first 5 s went from 95, 212 and 332 to 150, 310 and 393, against hashing's 900. So **a first load is still slower than hashing**. These runs had at most 288 servers.
On 48 servers, 20,000 near-copies took 4.8 s before and after.

## Quicker beats in a small cluster

On three warm servers, nearly every wait of a first load was for a turn, and not for room. Statements and rounds were at least 20 ms apart, and a listing stayed in the window for 20 ms after its commit, as suits a root that hears 2,000 servers.
Those gaps are now 0.4 ms for each server, from 5 to 20 ms. The root names the gap, since a branch knows only its own servers. From 50 servers on nothing changes.

| Twelve simulated servers, new listings a second | Before | After | Hashing |
|---|---|---|---|
| The first second, and the next | 5,268; 8,517 | 8,771; 15,169 | 35,801; 29,831 |
| Starved, in steps of 3 s | 3,204; 4,798; 3,966 | 3,107; 4,624; 4,070 | |

In the second step the root's server has its core full. A window of 6%, reports three times as often, or a shorter rest for tellers each added 5% or less, and were not kept.
On three real servers with four shared cores, 6,000 listings took 4.4 s before, 3.8 s with such gaps, and 2.1 s with hashing. The cores were then full. A window of 8% took 4.0 to 4.8 s, with nearly half of the claims refused.

## What failed

| Try | Result |
|---|---|
| A fixed hold of up to 0.6 or 1.2 s for refusals | No jam on slow servers, but quick ones loaded at a sixth to a half of their speed. |
| Giving the last of a word's room to a first choice | It jammed sooner: 27, 31, 23, 14. |
| Fewer statements and reports alone | 26, 39, 45, 37, with more refusals |
| Choosing by the smooth cost alone | 26, 39, 40, 32 |

## What is left is CPU

In the test's own run, on twelve simulated servers of one core, the machines are about 90% full in its last step. A listing costs their servers 1.8 ms, and 0.93 with hashing. So no change of pace can reach 80% of hashing there.

| ms a listing | Word counts, claims and statements | Network | Bank and planning | Replication | Store, reads and index |
|---|--:|--:|--:|--:|--:|
| Two choices | 0.58 | 0.27 | 0.15 | 0.09 | 0.70 |
| Hashing | 0.32 | 0.10 | 0.02 | 0.01 | 0.47 |

A window of 6%, a root that rests 4 or 10 times as long as it works, and tellers that rest 8 or 50 times as long each came within 5% of the 14,400 copies a second that it stores. None was kept.
On 36 real machines, servers reached 9,000 listings each in 30 s, with their compilers at work.
