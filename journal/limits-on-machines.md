# Limits on machines

Two questions that one machine of 32 cores has left open, for want of cores, memory and disk.

1. Do three servers of 8 cores, with default settings and 20M short listings, answer a facet on 400,000 employers and `stats` over every listing? Do they finish growth by a server, a snapshot, its restore, a redefinition and a whole scroll, under searches and edits, with right answers?
2. With at least 30 servers and 20 routers, does any tracked word pass 1.3x its mean in the real indexes while all nodes are healthy? The trials are herding, a trending word with deletes, the loss of several servers of one zone, a drain and a growth, all under writes.

**The first is answered only in part.** The facet, `stats`, a snapshot, its restore and a scroll in slices finished, with no wrong answer. Growth and the redefinition did not finish in the hour that there was.
**The answer to the second is no, on green:** the worst tracked word was at 1.29x. Words passed 1.3x on yellow, during the loss and the growth, and for as long as we watched when edits put one into a few groups.

Each is one run of `99898a3b`, with default settings and TLS, on shared AMD EPYC virtual machines. Their traffic goes through tunnels that use the same cores, and their speeds can differ by a factor of two.

## 20M listings on three servers

Each server had 8 cores, 32 GiB, 24 GB of free disk and a zone of its own. The router, the clients and MinIO shared another such machine. A listing is about 130 bytes, and its employer is one of 400,009.
The load took 276 s with no refusal. A server then had about 12 GB resident and 6.5 GB of files.

From then on, clients offered 200 searches and 2,000 edits a second, the edits in four bulks of 100 at a time. Searches were checked for their totals, and for a version older than one already acknowledged.
In 46 minutes, all 525,990 searches were complete and right, and 4% took over 100 ms. The slowest took 2.9 s just after the load, and 1.0 s later. Of 3.7M edits, none was refused but with the 409s of racing versions. No server was evicted or ran out of heap.

| Search | Clients | Answers | Median / worst, s | Result |
|---|--:|--:|--:|---|
| `stats` on two fields, over 98% to all of the listings | 1 | 67 | 0.15 / 0.20 | Exact |
| | 16 | 1,097 | 0.36 / 0.63 | Exact |
| The top employers of the same | 1 | 7 | 1.5 / 1.7 | Within the stated bound |
| | 3 | 22 | 1.9 / 3.8 | The same |
| | 16 | 96 | 4.7 / 7.5 | The same |

None was refused, nor were 144 more during the growth. Every employer has 49 or 50 listings, which is the worst case for the default `shard_size`: top counts came back as about 33, with a bound of about 87. A larger `shard_size` was not tried.

To fit the hour, the long operations overlapped, so each time is longer than it would be alone. Minutes count from the fourth server's start, in the first server's zone.

| Operation | Minutes | Result |
|---|---|---|
| Growth | 0 to 44 | **Not finished.** The new server served 4.4M of its 5M listings, and 12 groups were still being emptied. Six still lacked a zone, by the bug below. |
| A snapshot | 5 to 18 | 766 s, and 1.1 GB in S3. |
| A redefinition of one analyzer and one type | 9 to 27 | **Not finished.** It indexed 14,000 listings a second, and 7,000 beside the restore. Past half way it got a 400 for lack of disk, with 6.5 GB free beside the half-restored index. The old definition stayed. |
| The restore, under another name | 18 to 32 | 880 s. An export then gave 20,000,000 listings, each once, with the right source, and none older than was acknowledged before the snapshot. |
| One scroll in `_doc` order, in pages of 10,000 | 0 to 44 | **Not finished.** It was stopped at 15,170,000, with none twice or old. It gave 11,000 hits a second at first, and 2,000 to 4,000 beside the restore. |
| A scroll in eight slices | 37 to 44 | 402 s. The slices' counts added up to exactly 20,000,000. None gave a listing twice, an old version or a wrong source. |

During the restore, the edits fell to about 500 a second, and their slowest bulk took 5.9 s. Heaps were sampled at up to 1,737 of their 1,745 MB, and servers logged heartbeats held up for 0.6 s.

- **Growth is slow by its budget.** The new server gained about 1,150 listings a second at first, while the machines were half idle, and 2,400 at the end. A server's moves get one core at most, taken to be 2,500 a second (`Mover.MOVES_PER_CORE`), however many cores it has. Health is yellow meanwhile.
- **A redefinition would take about 24 minutes** at its first pace. It raised each server's files by about 3.5 GB within four minutes, mostly in the record store.
- **A bug, since fixed: [a low disk cost groups a zone](bugs/low-disk-costs-a-zone.md).** These disks count as low under 15 GiB free. Once they were, the coordinator evened out the groups by moving eight of them from the two other zones to the new server. Each then had two copies in one zone.

## Balance on 36 servers and 20 routers

There were 36 servers in three zones, two to a machine of three cores, with 144 groups. Twenty routers ran on five machines of four cores, and each had a writer of its own.
A listing has 100 words by Zipf's law, out of 30,000. One index began with 10,000 listings a server and varied from 8,000 to 26,000. A second had 500 to 1,800, and a twentieth of the writes.

About once a second, for each index, a look counted some 160 words twice on every server with `preference=_only_nodes`, by a `filters` aggregation, and the worst of them again by `_count`.
They were the herd's words, the trend, the report's 20 least level, and 100 others in turn. Any with a mean of 32 or more was judged. The ratio is the least that fits both counts, and a look is green if health was green before and after it.
Five times, with the writers at rest, the 6,000 commonest words of the text were counted too. The worst on green was at 1.23x.

| Trial | Looks on green | The worst, large / small index | On yellow |
|---|--:|--:|--:|
| The first load | 69 | 1.22x / 1.20x | |
| Herding: every 10 s, 200 and then 1,600 near-copies through each router at once | 373 | 1.25x / 1.25x | |
| A word in 3% of 3,400 new listings a second, 1,400 deletes a second from four servers, and edits of one server's listings | 383 | 1.29x / 1.29x | |
| Four servers of one zone lost with their disks | | | 1.36x / 1.33x |
| Afterwards, with 380,000 deletes | 391 | 1.29x / 1.28x | |
| A drain, which took 107 s | 243 | 1.29x / 1.27x | |
| Growth from 31 servers to 37 | | | 1.71x / 1.48x |
| Afterwards | 96 | 1.29x / 1.29x | |

The loss, the drain and the growth ran under herding, a trend and deletes together. On green, no single count was above 1.29x either. On yellow, single counts reached 1.49x in the loss and 2.16x in the growth.
After the loss, copying ended in about 130 s, with 60 s of grace, and health was green in 275 s. The growth was green in 225 s, and no look was above 1.3x after its first 100 s.

Of 3,035,683 listings made and 2,302,982 deleted, a last scroll found exactly those that should be left, each once. All 149,809 searches for a fixed set of listings were complete and right.
No new listing was refused. Five deletes got a 429 for want of room, as did 508 of the 5,190 edits of one server's listings beside the trend.
A herd's bulk took 3 to 4 s whether it had 200 listings or 1,600, mostly waiting for room. The slowest bulk of deletes took 32 s.

### A word in few groups

Edits that add a word to one server's listings put it into 11 or 12 groups. [The manual](../docs/placement.md#stuck-words) describes both outcomes.

| Edits | The fullest group | Result |
|---|--:|---|
| 1,800, evenly over 12 groups | 150 | 2.3x on 18 servers. Groups swapped members, and it was at 1.28x 192 s after the last edit. |
| 2,000 of one server's listings | 230 | 2.5x, and no swap, since three members may hold about 210. It later fell to 1.44x, during the swaps for the word above. |
| The same on another server | 248 | 3.4x on 12 servers, and still so after nine minutes. |

Health was yellow and named each word. After a growth, one server's shares differed by up to 12 times, which is how one group came to overflow. Swaps might have brought the last word to about 1.5x, but none is made unless it can level a word. So at this size, tagging one server's listings can leave a tracked word far above 1.3x with every node running.
The first such word was at 2.6x on green for 10 s, with a mean of 32 to 39. It was not yet tracked, rightly: the 5,000th word's mean was about 40.
