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
- **That a router sends an id's writes in the order of arrival.** Counters read side by side, so a later one can be at the leader, waiting for a `PUT` that waits for an earlier one behind it. Letting it go refused 6 of 274 writes, all `PUT`s. It now gets a conflict, and starts again in its turn.
- **That a logged write needs no message to end its reservation.** In the simulator a reservation can come after its write, and the line then stood for a second.
- **That a bulk can reserve all its ids.** It holds some while it waits for others, and two leaders can put two close requests in opposite orders. Eight clients' bulks of ten updates then took 2.0 s at the median against 0.3, and 35% of their items were refused against 29%. That was before the last two points were mended, and was not tried again.
