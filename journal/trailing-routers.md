# Routers that have missed a change to the index

## The problem

A mapping change is acknowledged once the servers have it. Routers are not asked, because nobody has a list of them. `verify` cut a router off, added a field
through another, and wrote through the first. With `dynamic: false` the write was acknowledged and the field was never indexed, in
6 tries of 6. A strict mapping gave a 400, and an index that had been created again gave a 404.

## Options

None of the losers was built.

| Option | Verdict |
|---|---|
| Ask the coordinators before each request | No write or search may pass through them. |
| Servers refuse whatever was planned on an older mapping | A load that adds many fields changes the mapping every few milliseconds, and could starve other requests. |
| Refuse only after changes that a client declared | The map would have to record them, which changes the coordinators' log. A search on a dynamic field would still miss. |
| Servers report it, and the router catches up and tries once more | Chosen (`dfc7044`). |

Once is enough. The servers' reply carries every change that was acknowledged before the request began. Any later change overlaps the request, which may
be ordered before it. So a second attempt at a write is exempt from the check.

A listing that a strict mapping refuses reaches no server, so there the router asks the coordinators. A search that the old mapping cannot
parse is still a 400.
