# One rule for lateness

## The problem

The fan-out had seven ways to ask again: covers, hedges, rescues, take-backs, laggards, second opinions and postponements. It had 29 constants for them. Reads and
forwarding judged the same servers again, at other thresholds. Each way had been added for one failing seed; [Relays](relays.md), [Hedging](hedging.md) and
[Slow servers](slow-servers.md) tell how.

## What replaced them (64feed6)

A request that is overdue races a second attempt at the same shares, and is never taken back. So a frame is a tree, in which an attempt needs all its
requests, and a request needs its reply or its second attempt. A peer that owes an overdue request is late, and new work avoids it. That covers a frozen
server, a slow one and a lost message alike.

The larger gain was not planned. A request used to name one owner, so each cover was another pass over every plan. It now names any shares, and a late server's
shares ride in its neighbours' own requests. Losing a zone then adds half to each server's listings, where it added up to four passes.

`LoadTest` gives twelve simulated servers one core each, with half of a search's 200 µs in proportion to its shares. The peak is 4,750 a second.

| Case | Failed | p99, ms | Slowest, ms |
|---|---|---|---|
| At 70%, a server is killed | 0 | 19 | 21 |
| Frozen, or cut off | 0 | 20 | 59 |
| At half speed | 0 | 64 | 75 |
| At 50%, a zone is frozen | 0 | 38 | 74 |

These are from before frames could be 20 ms apart. The old rules were not run under this test.

## Wrong guesses

| We tried | What happened |
|---|---|
| Charging the budget one for each overdue request | A second attempt is four to eight requests, so 5% allowed a quarter more passes. It is now charged by what it sends. |
| Avoiding any forwarder that is late | Reads lost at a dead forwarder made every server late, the other forwarders included, and the dead one was chosen again. 6 of 3,000 seeds failed, some for the next row's reason. Forwarders are now judged by pings alone. |
| Deriving the wait for a stuck relay from the patience | After starvation the patience is up to 8 s. The wait is a constant. |
| Letting a read's usual time follow all replies | A spell of slow messages left it at hundreds of milliseconds, and a frozen server went unnoticed: 5 of 6,000 seeds. A reply now counts as 40 ms at most. |

## Seed 88785

Replayed at 586a3bb with every message printed. Six servers make two ranges, and router 0 had the frozen server as the relay of both. So no range answered, the frame had
no median, and nothing was hedged. That left the wait for a probe, which false alarms could raise from 80 ms to 500, and all servers had been starved earlier in the run.

A ping now has 100 ms whatever went before, and among few requests that alone makes one overdue. False alarms lengthen only the wait before a server is given up.

## Six one-way cuts

Sixty seeds each piled six random cuts among six simulated servers, with 18,000 searches in all. Every group always had a member that could answer.

| Router | Incomplete searches |
|---|---|
| Without relays | 0 |
| Relays, with a second opinion | 722, in 5 seeds |
| Believing two relays only if they left out the same owners | 623, in 3 |
| Asking all four relays | 625, in 3 |

More opinions could not help. The cuts had evicted members until some groups had one, and no single relay could reach one member of every group. The router could.
A relay now says which shares it left out, and the router asks for those directly (8e66131). That repeats no work, and it removed the rules for when to believe a relay.
`OneWayCutsTest` has the five seeds, and all their searches are complete. The price is up to a range's worth of new connections when a relay is cut off.

With the asking router's own links cut too, 6 seeds of 12 still had incomplete searches. In each, it could reach no serving member of some group, and was that range's relay itself, so asking directly took the same links.
It now asks a spare first. A member that is hidden from both a relay and its asker is [asked through another server](bugs/k41-cuts-hide-a-member.md).
Cuts that leave a group with no leased member can still cost a complete answer.
