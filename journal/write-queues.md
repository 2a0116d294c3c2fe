# Refusing only the writes that do not fit

## The problem

[Limiting a leader's work in progress](ending-the-collapse-of-writes.md) ended the collapse, but refused writes that the cluster had time for. Of 200 clients that each waited
for their replies, 3% of the writes got a 429. A cold first load had 5 of 24,000 refused, and refusals went on for 3 s after a pause of 10 s. In a real overload, a router's median 429 took 20 s.

A full leader turned parts away, and their routers tried again after pauses that doubled to 250 ms. So free room went to newcomers, and a part that had lost once was likelier to lose again.
One part that starved then made its router refuse others at once for a second, and each of those refusals renewed the second.

## Options

| Option | Verdict |
|---|---|
| More patience at the router | Starving gets rarer, and every true refusal slower. |
| Refuse when the oldest part has waited too long, as routers did | At three times the peak, the queue by then holds three times that wait. Hence the 20 s. |
| Refuse by a wait that is forecast from the recent rate | A cold cluster's rate rises severalfold within seconds, so a first load would be refused. Rejected by reasoning. |
| **Queues that are bounded by size, and served oldest first** | Chosen. Clients that wait for replies cannot fill them, however slow the cluster is. |

An attempt expires after 2 s, so a part cannot simply stay at its leader. It is handed back after 800 ms and renewed by number, and the kept writes remember when it first came.
A full queue drops its youngest part, so a renewed one always gets back in. A group that acknowledges nothing queues nothing, and takes no room from the server's other groups.

## What each change gained

The first two rows are `WriteOverloadTest`'s simulated group, over 100 s. The others are three servers and a router with `--placement hash`, on three cores that they shared with the client. Each figure is one run.

| Change | Measure | Before | After |
|---|---|---|---|
| A queue at the leader | Clients that were ever refused, of 400 with single writes | 339 | 0 |
| | The same, of 40 with bulks | 17 | 0 |
| | 200 clients with single writes; 200 writes a second through a router frozen for 10 s | See above | None of 8,772; none of 3,536 refused |
| A router's queue is bounded by its writes | Bulks at three times the peak: median time to a refusal | 20 s | 0.9 s if all groups refused, and 8.4 s if only some did |
| A router refuses a whole bulk before analysing it | The same | | Under 10 ms, and none refused in part |
| | Stored, of the peak | 69% | 83% |

The aim of 90% is missed here. The client, which sent three times as much, and the router, which read it all, took the servers' cores. The simulated group keeps over 90%.
Bulks that are taken wait about 7 s in such an overload.

A load into four servers under an overload of searches had none of 29,100 writes refused, at `304d5335` with two-choice placement.

## What went wrong

In one of three overloads the router gave up 65 bulks, with 503s and one 500, as it does when it has been out of touch for 2 s. No server was evicted. Its young collections averaged 113 ms
on the crowded cores, copying the queued bulks, and are the likeliest cause. That was not proved.

## What each queue holds

| Where | Holds at most |
|---|---|
| At work in a leader, for each group | 128 small requests and 1 MiB of bulks, or 16 and 512 KiB once one has taken 250 ms |
| Waiting at a leader, oldest first. Their routers renew them. | 512 small parts for each server, and 16 MiB. A server keeps 32 MiB of unlogged writes in all. |
| Under way from a router, to each group | 512 KiB of each kind. The router queues the rest. |
