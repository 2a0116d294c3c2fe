# Claims on each server's room

The [one rule](one-rule-for-waiting.md) judged each write at its leader, by reports and a guess at the other leaders. It still broke 1.3x with
every node healthy. Unless a section says otherwise, figures are from a shared machine with three busy threads to each core.

| Break | Cause |
|---|---|
| 1.35x and 1.38x in first loads on 12 and 48 machines | A word at a mean of 32 has nine listings of room and up to twelve leaders. Each set room aside for the others by how often it met the word itself, so leaders that chose alike by chance overdrew it. Two margins (83a35e2, f6f811d) made that rarer. |
| 1.32x by searching when the report said 1.11x, after an uneven delete | The gate took a move's room as made at publication, and searches named a map 0.7 s older. In that time the deletes that the move let through were seen, and the move was not. This is from the code and the run's timing: that run cannot be replayed. |
| 1.39x as the coordinators came back | After 5 s without a publication, writes were applied unchecked. |
| 1.6x to 2.3x in the seconds after a server's return | Writes were unchecked until it had finished filling, and an uneven bulk prolonged that. Claims now begin when it is in sync. One `verify` seed went from 39 of 326 healthy looks above 1.3x to 9 of 194. Those nine are in spells that began at a return, and lasted 0.9 s at most: what was written while it was away could not go to it. |
| 4.29x for good after a redefinition | The planner kept each listing's words under the old analysis. |
| A delete refused for eight minutes while two groups never finished a handover | Not traced beyond a status and a report. The gate refused deletes, and moves off a leaving server, whenever another server was over a word's limit, even if the word was not tracked. Neither is so now. Looking for siblings found that a word which stopped only moves was never checked for being unlevelable. |

## Options

| Option | Verdict |
|---|---|
| Fixed shares of each server's room for its leaders | Built earlier (7544f1c): a first load took 17 s against 7, and 17% of steady writes waited. It was no proof either, since a leader with an old report keeps a share of room that a newer report has dealt again. |
| The same with exact books, recalls, and extra shares on demand | Not built. Nine listings do not divide among twelve leaders, so small servers would ask on most writes anyway, and two mechanisms would do the work of one. |
| Let the server hold back its acknowledgement | No extra message, but it stops the group's log, and with it the moves that would make room. |
| One arbiter for all tight words | At 2,000 servers of 20,000 listings nearly every write has one. |
| **Ask the server that the write changes** (d6e08f0) | One round trip a request. All of a server's room can be used, whoever needs it. |

A server can keep a cap alone, but not a mean. So the census splits each word's room into a cap and credit for deletes. The difficulty is that deals reach
servers at different times. Stopping all writes during a census would be simplest, and one slow server would then stop the cluster. Instead a server keeps
a quarter of its room, up to a fortieth of its count, and states that as its stake. Servers with 200,000 listings go on writing, and small ones pause for the round trip.

The rarest tracked word's mean is itself a bound that deletes move, so the deal guarantees it too. `PromiseTest` runs claims, landings, moves and the steps of overlapping
censuses in random order, and checks every map that a search could name.

### Old maps

Servers could refuse a map whose moves had been relied on. That is airtight, but it would fail searches to protect a balance that exists for their sake. Instead a listing counts on
both servers until routers have stopped naming the old map. At 0.7 s that would have made each round of moves twenty times longer, so a router now names a map
after 2 ms for each server, and the census allows twice that. A router that gets maps later still is the one thing that the proof takes on trust.

Each census names one map version, and servers count as of it. Otherwise a listing could be counted on both ends of its move, and the mean would be too high.

## What each change gained

Six servers and 60,000 listings, one run each, at load averages from 85 to 105. Every run peaked at 1.28x or less.

| Build | First load | Near-copies deleted | 600 edits on one server | 30% deleted | Real expiry |
|---|---|---|---|---|---|
| Claims, granted in order (d6e08f0) | 43 s, 52 s | 15.0 s, 10.8 s | 11.0 s, 24.1 s | 6.6 s, 7.7 s | |
| Fewer claims after a refusal, and no pause between censuses | 36 s | 5.8 s | 18.4 s | 10.3 s | |
| Three quarters of a gap closed at once in a burst, not a third (cd4e24a) | 35 s | | 8.8 s | | 9.6 s |
| Refused writes passed over (b3c849e) | 35 s | 4.9 s | | 5.4 s | 7.1 s |

We expected the round trip to be the cost. It was waste: room granted to writes behind a refused one was given back unused, two thirds of it in the tail of a delete, and meanwhile
other groups were refused.

[Placement's runs](placement-runs.md#on-real-processes) have the final figures, from 8 cores. No run had cores to spare, and the old gate was not run beside this one. It had measured 13 to 24 s, 1.0 to 1.7 s, 5.6 s, 1.7 to 4.3 s and 4.8 s under less load, so the proof probably costs time in all five.
On separate machines the first tenth of a load of 200,000 listings a server took about 100 s, a third of the whole.

Every delete is bound by rounds. Passing from a mean of 830 to 32 at 15% a round takes 20, and the last run above took about 90, because 150 words share the near-copies and the tightest decides. A round is a count and a deal:
three trips down the tree with a poll, and 30 to 50 ms here. Untried: dealing credit only to the servers that ask, and letting a delete by query work on several pages at once.

`verify` still finds words above 1.3x from the instant of a server's return, for up to 0.9 s in one run and 6 s in another. Why some of them stand still for seconds was not traced. Listings that moved in the last 6 s cannot move again, which would fit.

## What a move costs

A move was meant to be a bit flip. It is a re-add, because served and standby listings are on [two shelves](serving-and-standby.md), which makes a search 14% cheaper.
Deleting 6,000 listings from one server caused 6,825 moves in 4.1 s. This is the servers' CPU by thread, less that of the same deletes under hashing, on JVMs that were still compiling.

| Part | ms a move |
|---|---|
| Finding the listing, and taking reports | 1.7 |
| Log, claims and network, on three servers | 1.4 |
| Counting its words at both ends, and the censuses | 0.65 |
| The re-add, with its folds | 0.4 |

A batch took 1 ms to plan, 3 to 20 ms to claim and 25 to 55 ms from logging to publication, whether it had one move or ten. So a bit flip would save a tenth of the CPU and none of the wait, and the
two shelves stay. What bounds a large delete is the number of rounds: a word at a mean of 35 has credit for one to five listings a server.

## A word on one of nine servers

A word edited into 600 listings of one of nine servers is excused, and that is right. A server shares groups only with the other two zones, so the word can reach seven servers at most, which is
1.286x. On the way it must pass 288 listings, which is 42 on some server at a mean of 32, or 1.31x. With five partners and not six, the best is 1.5x. In one run the word reached 3.5x while excused, and then stayed at 1.51x to 1.55x. That fits five partners, but the layout was not recorded. The log now gives the best that moves could do.

The test leaves two listings of room: one for the waiting write, and one because nothing moves between servers that differ by one. A word used to stay excused until it was level,
so a client could keep it lopsided. Now it is excused only while the flow says that no move could level it.

## What it costs

`placement` has 6,809 lines, against 5,160 before. It was meant to shrink. The gate's guesses and [shedding](shedding-listings.md) went, which was 600 lines, but the ledger, the deal and the
protocol are 1,200, and several indexes and recounting from the search index added the rest.
