# Racing updates stand in line

**The problem.** An update reads its listing before it writes. Under [the rule of bounds](order-of-arrival.md), any later request that is logged meanwhile makes it late, and no retry can mend that.
[Half of the updates that raced for one field](bugs/racing-updates-are-refused.md) got a 429, and [one beside a feed starved](bugs/update-starves-beside-a-feed.md). Each router kept its own updates in order, but a leader saw only the first of each router's.

| Option | Verdict |
|---|---|
| Supersede a late update whose fields a later one has replaced | `be0724e9` did, and [lost writes](bugs/late-upsert-loses-its-listing.md). |
| Widen the window for updates | A weaker promise. |
| Have the leader merge updates, so that none reads first | It would have to analyse listings and check scopes on its loop. A write would still be passed while it waited behind its router's last. |
| Ask the leader for a turn, and read only then | One more round trip for every update, raced or not. |
| **Tell the leader before reading, and wait for no answer** | Chosen. It only decides who waits, so an error in it is a 429 or a delay, and never a loss. |

[The manual](../docs/replication.md#lines) has the rules. They replaced a router's turns for updates, and the places that a leader kept after a conflict.

## Wrong guesses

- **That plain writes need not wait.** A feed then passes every update. But one that waits can be passed itself, so it needs a place too. So does one that waits behind its router's last write.
- **That a part can wait as a whole.** Counters that share a part may have come before and after another router's `PUT`. A part is now logged as far as its first write that must wait.
- **That a router sends an id's writes in the order of arrival.** Counters read side by side, so a later one can be at the leader, waiting for a `PUT` that waits for an earlier one behind it. Letting it go refused 6 of 274 writes, all `PUT`s. It now steps back, and starts again in its turn. So must equal updates, or a third of a feed's writes beside them were refused.
- **That a write with an external version needs no place, since it is never late.** It makes others late. A tester had 60 to 78% of the updates beside such a feed refused.
- **That a logged write needs no message to end its reservation.** In the simulator a reservation can come after its write, and the line then stood for a second.
- **That bulks can wait for each other.** Each holds some while it waits for others, and two leaders can put two close requests in opposite orders. Eight clients' bulks of ten updates then took 2.0 s at the median against 0.3, and 35% of their items were refused against 29%. With no places at all, a feed starved them. So they have places, and only other bulks' updates pass those.
- **That an early place is enough for a bulk's plain write.** Alone it changed nothing: 21 of 68 were refused, against 25 of 73. An update that already has its turn [must also step back](bugs/updates-pass-a-feed.md).
- **That lines stay short.** [One did not](bugs/busy-listing-stalls-a-feed.md), and held up every bulk that named its id.
- **That a leader ticks often enough to end a turn.** A group with nothing under way is ticked once a second, so a turn of 1 s took 2. A waiting part now makes it busy.

## Measurements

Three servers, two routers and three coordinators shared four cores with eight clients, over TLS. Each client waited for its last reply, and chose a router at random, for 4 s a row. Each cell is one run on a busy machine, so the totals say little of speed.
Updates of a document had 50 retries unless the row says otherwise. The cells are writes with a 429.

| Race for one id | Before | With lines |
|---|---|---|
| Updates of one field | 141 of 284 | 1 of 233 |
| The same with 3 retries | 151 of 293 | 0 of 195 |
| The same with none | 0 of 589, and 502 got a 409 | 1 of 237, and 77 got a 409 |
| Scripts that set one field | 46 of 489 | 2 of 218 |
| A scoped user's `PUT`s | 128 of 270 | 2 of 170 |
| `PUT`s | 2 of 569 | 1 of 608 |
| A counter | 0 of 471 | 0 of 466 |
| `PUT`s and updates | 6 of 386, and the slowest took 4.0 s | 3 of 284, and 0.3 s |
| `PUT`s and updates that change nothing | 12 of 476, and 3.4 s | 1 of 281, and 0.2 s |
| `PUT`s and a counter | 29 of 612 | 2 of 328 |
| Bulks of 101 indexes, and updates of one of their ids | 11 of 6,377, and 4.0 s | 4 of 3,847, and 0.4 s |
| **Bulks that update 10 of 20 ids** | **246 of 860** | **248 of 970** |
| **Bulks that update 200 of 1,000** | **475 of 3,200** | **826 of 7,200** |

In a traced run, the refusals that remain outside bulks came with bounds 14 to 45 ms wide, where the window is 10. Each row's clients begin by connecting, so [handshakes](bugs/racing-puts-on-new-tls-connections.md) are the likely cause.

**The cost.** A feed no longer passes the updates of its id, so such mixes get a half to three quarters as many writes through. Scripts that differ and do not commute take a commit each.
Updates of the clients' own ids took 42 ms at the median, against 41.
