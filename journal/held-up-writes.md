# A write that is held up gives way, and one that races need not

This was the rule of `7b49efde`. [The order of arrival](order-of-arrival.md) has replaced it.

Behind a proxy, a router cannot see that a client has given up. So a leader refuses a write if a later request has written its id. But clients that all still wait overtake each other too, and want no refusal.

One tolerance cannot serve both. We had come to have four: 75 ms, 10 ms after a delete, 0.25 s for each race that an update lost, and nothing for a conflict over its own fields. They [refused ordinary races](bugs/retried-updates-get-429.md).

**The rule.** The router tells the two apart, in `Holdups`, and gives each part the time of the last stall on its way.

| | Racing | Held up |
|---|---|---|
| A plain write gives way to a request that came later by | 0.25 s | 10 ms, the kernel's tick |
| An update with retries | Never gives way | The same 10 ms |

The first column is the rule of `2e4dda70`, and is all that applies below feature level 16. But a plain write that would undo a delete always has the 10 ms: we had dropped that, and a review of the changed tests showed deleted listings coming back.

A write is held up if one of these has happened since its request came:

- Its router stopped for 0.3 s.
- Its group's leader left a part or a read by id unanswered, and then ignored pings for 0.3 s. For a bulk, any group of its index counts.
- A part on that way took over 5 s, for any reason.

| Also considered | Verdict |
|---|---|
| Any part that is sent again after 0.3 s, and 10 ms more for each write | Tried. On a cold cluster, parts waited up to 2.6 s with no fault, and 12 to 18% of overlapping updates were refused. |
| The request's age | Sixteen overlapping bulks of updates took up to 10 s each, while making steady progress. |
| Acknowledging a late write without applying it | It would have no version, and cannot be put before an update that has read the listing. |

**What it leaves.** A client that gives up on a write which is only slow, behind a proxy that hides the close, has just the first column.
