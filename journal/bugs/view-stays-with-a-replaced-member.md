# With two copies, overlapping restarts can end a point in time

Status: partly fixed
Kind: other

**Found by** a tester who restarted servers without waiting for green. With three copies, none of 175 views ended.

**How it shows.** A page of a point in time gets a 404, "this scroll has expired", though no disk was lost. No answer is wrong. In the tester's run, those views had taken 24 to 27 s to open.

**Cause.** One of a group's two members is away, so the other pins the view alone. A third server joins from a copy that it still has, and so by the log, which carries no pins. A listing is edited, and the first stops and is replaced.
Only that one has the old version, and the members ask only each other for it. The joiner would have fetched it, but peers are told of a view only every 2 s, and not before its seal.
The seal took any pin for enough, so a router handed out a view that no member could serve.

**Fix.** The seal needs a member of each group that can tell the start, as the start itself did. Otherwise the opening gets a 503, and can be sent again.

**What is left.** A view that is already open ends in the same way, if its one member stops before the joiner has heard of it and fetched what it missed.

| To try | Price |
|---|---|
| Let a joiner fetch the pins before it enters the set | A group with one copy refuses writes for that much longer. |
| Ask former members too | They delete their copies after 30 s, and the map does not list them. |

**Test.** `ViewsOnTwoCopiesTest.oneThatIsStillOpeningIsRefusedAndTheNextWorks`. Beside it, `oneThatIsOpenDoesNotEnd` is expected to fail.

**Cost.** An opening whose only such member is away at the seal waits up to 20 s for it, where the next page used to.
