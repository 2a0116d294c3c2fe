# Scrolls under writes

This is how a scroll works below feature level 17. [Pinned views](pinned-views.md) took its place.

A scroll shows current versions, and holds nothing on the servers. Yet clients treat it as a snapshot: elasticdump stops at the first page's total, and others at a short page.
So nothing that is written meanwhile may take the place of an untouched listing, and pages must keep their size.

## The design

1. A scroll starts at a **checkpoint**: each group's next sequence number. It is the least that the group's leased members have applied, and they reply once that is searchable. One that has yet to apply what a recovery left it does not count.
   So it has every acknowledged write, and the first page counts all that it has. It needs no leader, so a cluster that refuses writes can still be read out.
2. The search index notes the sequence number that created each listing. Servers leave out those that follow the checkpoint, so a feed of new listings makes no scroll longer.
3. Nobody can tell whether an edited listing matched at the start, or where it stood. It is shown in its place while the total has room for it and for all untouched matches past the cursor.
   The id keeps a bound on those, and they are counted again only when that bound leaves no room.
4. An edited listing without room is **deferred**: its id is noted, and it is shown at the end if it still matches. That happens only when edits bring in more hits than they take out.

The record store does not know when a listing was created, and a new field would have changed every row and log entry. So a listing that is indexed from a scan counts as old.
If it is in fact new, steps 3 and 4 treat it as edited, and the promises hold.

## Not chosen

| Design | Why not |
|---|---|
| A long last page | It [outgrew a response](bugs/scroll-last-page-is-too-large.md). |
| Leave out all that was written since | A backup would lack every listing that was edited meanwhile. |
| A second pass over the edited listings | A client that updates what it reads would get each listing twice. |
| Hold the first page's view | Scrolls would pin memory, expire, and end with a server. |
| Compare wall clocks | Skew and writes in flight would let uncounted listings pass for untouched. |

## Cost

- A scroll starts with one round to all servers. If one is silent, that takes up to 2 s more.
- Each page's plan has about three bytes for each group, and runs with the costly searches. From some 2,000 groups on, the keepers hold that part of the id.
- Each page reads through the deferred ids that the keepers hold, in the router's memory, and sends them to a keeper that has restarted or was last told 10 s ago.
- A page that counts or defers takes four searches.
- A base has 8 more bytes for each listing, in a new format.
- Until the cluster is at feature level 16, a scroll shows new listings as `2e4dda70` does. Either release can go on with the other's ids.
