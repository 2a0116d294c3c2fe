# A delete by query that matches nothing makes a running reindex leave out the rest

Status: fixed
Kind: lost data

**Found by** a tester of connectors. 0.3.0 has it too.

**How it showed.** While a reindex with `conflicts=proceed` ran, its destination was sent a delete by query of 400 other ids, which deleted nothing. The reindex copied 0 to 300 of 3,000 listings, counted the rest as conflicts, and ended with `"failures": []`.
A delete of one id did the same if a new field or a server's restart followed it. An update by query with a script was hit alike.

**Cause.** A leader took a later delete to match everything if its plan was over 4 KiB, if the mapping had changed since, or if it had learned of it as a follower. `Versions.passedOver` gave a task's late write a 409, whether that was proof or doubt, and `proceed` passes over a 409.

**Fix.** Proof has a receipt of its own, `SURELY_LATE`, and only that is a conflict. Any other refusal is a 429, which a task tries again and then lists as a failure. The new receipt is the one for proof, so that a leader of 0.3.0 can only fail a task.
A later script by query is no proof against a copy: it would have edited that listing, and passing over it loses the listing.

Doubt is also rarer:

- A plan may have up to 256 KiB, and a member keeps 1 MiB of them. A server's groups share one copy of each.
- Followers are sent each query with the barrier's roll call.
- The router notes whether the parser asked the schema for a field that it lacks, or for all its fields. If not, the query stays exact after a new field. Planning it again at the leader would have needed its aliases, filter, scope and time there.

**Test.** `ReindexBesideDeletesTest`, `DeleteQueriesTest.onlyAClosedQueryOutlastsANewField`.

**Cost.** Where a doubt is left, the task fails after about 20 s: [the list](../../docs/replication.md#how-a-leader-tells) includes a restart of all of a group's members. While a leader runs 0.3.0, a later write fails a task that it would have been a conflict for.
Each query also goes to every follower, and a new epoch sends all that are kept.
