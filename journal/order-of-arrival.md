# Requests are ordered by proof, and nobody guesses whether a client is gone

**The problem.** Behind a proxy, a router cannot see that a client has given up. So a slow write may be one that must not undo its client's next, or one whose client still waits. The two runs look the same.

`7b49efde` [guessed](held-up-writes.md) which it was. `be0724e9` ordered requests by when they came, and superseded the late ones, by Thomas's write rule. But it *estimated* when a request came, and trusted that both to apply a write and to drop one.
Testers found the estimate too late for [large writes, pipelines and handshakes](bugs/pipelined-request-redates-a-write.md) and at [paused leaders](bugs/paused-leader-drops-a-later-delete.md), and too early for [slow bodies](bugs/slow-body-is-superseded.md).
Each error lost a write that got a 200. Other losses were holes in [the tables of which update may replace which](bugs/late-upsert-loses-its-listing.md), or [outcomes that no leader judged](bugs/earlier-write-follows-a-404.md).

| Option | Verdict |
|---|---|
| A better estimate | Each round of tests had added a rule to it. An error is still a loss. |
| Apply every late write, as OpenSearch does | Brings deleted listings back. |
| A window of 1 s, and no superseding | Much less code, and a weaker promise. |
| Refuse every late write | Loses nothing. But 15% of eight clients' indexes of one id are late. |
| **Two bounds for each request. Apply or supersede what they prove, and refuse the rest** | Chosen. An error is a 429. |

A superseded write has no version of its own. It takes the stored one, and a `_seq_no` that no condition can use.
Spring Data with both of its clients, Hibernate Search and the JavaScript client were run through a proxy that got their plain writes superseded, and answered as before.

## What the first design lacked

| First design | What went wrong | Now |
|---|---|---|
| Supersede only if the order is proven | To apply, the other must be at most 10 ms later. Two bounds of 8 ms each leave a gap between those, by arithmetic. | A plain write may also go before one within the window, if it came before that was logged. |
| Drift and slow links widen the window only for applying | On full cores, 5 of 5,300 racing indexes got a 429, after waits of 50 ms to 1.4 s. | They widen it for both. |
| No fields at all | Not run. An update beside a counter loses its first race, and its retry is then late. | An update names its top-level fields, and passes those that it commutes with. It is never dropped. |
| A request that starts again keeps its date, and nothing else | [A counter starves it.](bugs/counter-starves-scoped-writes.md) | It keeps its place. |
| Every write waits behind such a place | Of indexes and updates that raced, 27% got a 429. | Plain writes do not wait. |
| Ask again for a vague date only before a refusal | A write that is logged with a vague date can supersede nothing. | An attempt that is vague by over 10 ms is dated again first. |
| Sort the waiting edits of an id by the middle of their bounds | 1,868 of 3,000 edits through 200 routers got versions of their own. | By their latest times, 2,200 do. |

The code did not shrink: the node has about 330 lines more. Polling, the stamps of 404s and the places of retries outweigh the superseding of updates and the second read.

## Measurements

Three servers, three routers and three coordinators shared four cores with the clients, once for each cell. Other work shared the machine, so the totals say nothing of speed.
Eight clients raced for 6 s. Updates had 50 retries. Bulks had 500 of 1,000 ids. The cells are writes with a 429.

| Race | `be0724e9` | Now |
|---|---|---|
| Indexes of one id | 0 of 1,534 | 0 of 1,288 |
| Indexes and deletes | 0 of 1,547 | 0 of 1,400 |
| A counter | 0 of 1,009 | 0 of 877 |
| Updates, each of its own field | 0 of 332 | 0 of 311 |
| An update beside a counter | 0 of 947 | 0 of 644 |
| **Updates of one field** | 0 of 569 | **248 of 504** |
| Indexes and updates of one field | 0 of 915 | 5 of 755, all updates |
| Bulks of indexes | 0 of 34,000 | 82 of 30,500 |
| One client that waits, through three routers | 0 of 400 | 0 of 400 |

Then 36 clients indexed, deleted and read two ids, and a tenth of their requests were given up. The cells are 429s among all requests.

| Load | `be0724e9` | Now |
|---|---|---|
| Up to 15 KB, for 20 s | 0 of 5,002 | 0 of 4,307 |
| Up to 150 KB over TLS, for 20 s | 12 of 3,587 | 13 of 2,810 |
| A router or a server paused every second or so, for 0.05 to 1.1 s, for 30 s | 0 of 5,677 | 1 of 3,757 |

Four random writes were sent to each of 9,600 ids, some through paused routers. Every listing equalled a replay of its accepted writes in the order of sending.

An idle router polls with two threads. Each took 2.2% of a core on a virtual machine where a wake-up costs 90 µs.

## A narrower window

Inside the window, [a given-up write still undoes the next](bugs/given-up-write-within-the-window.md). So the doubtful were refused instead, under the load of 36 clients.

| Window | Losses at gaps of 3 ms, and of 0.1 s by a slow link or drift | 429s with no fault | A client that waits for each reply, through two routers and a simulated failover |
|---|---|---|---|
| **10 ms, and up to 0.25 s between routers** | All three | 0 of 4,307 | Is never refused |
| 10 ms, never widened | Not run. In the simulator, that by drift ends. | 23 of 4,901 | Is refused |
| 2 ms, never widened | None | 504 of 5,738 | Not run |

Both refuse ordinary use, so the window stays. A limit of 50 ms passed that failover of under 3 s, but a wait of 2.5 s uses it up, and a patient failover takes 10 s.
Finer dates from the kernel were not built. They would remove its tick of 4 ms from each bound, but neither the link nor the drift, and a leader on busy cores has several milliseconds of doubt from those alone.

## What is left

- Updates that raced for one field got 429s, and so did scoped users' `PUT`s of one id. They now [stand in line](lines-for-an-id.md), but for those of bulks.
- A late index gets a 429 after a later update, since the leader does not have that update's values to put on top.
- [A large request at a stalled router](bugs/own-last-write-refuses-a-large-one.md) has wide bounds, and so has [one behind a slow handshake](bugs/racing-puts-on-new-tls-connections.md).
- After a restart of all members, a late write is refused until a later plain one has come. After a mere change of leader it [is not](bugs/new-leader-refuses-late-writes.md).
- Until the feature level is 18, a leader supersedes nothing, since an old router's dates are estimates. Old routers' requests keep their old errors meanwhile.
