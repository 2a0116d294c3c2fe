# What a load costs

**Problem.** The goal is 500 µs of CPU to load a listing on three members, until settled. **It is missed by a factor of two, and the changes here gain about 2%**, which paging standby in takes back.

Loads were of 600,000 listings on three servers, which shared five cores of a busy virtual machine with a router and `bench`. Its speed varied by a quarter, so builds took turns.

| µs a listing, until settled | First run | Second run |
|---|--:|--:|
| Before, at `cd5dc364` | 989 | 1,205 |
| After, with [standby paged out](paging-out-standby.md) | 1,136 | 967 |

## Where it goes

The first column is the run of 967, rounded. The others are estimates, from each step's time on one thread with warm code, and 1 ns for each byte that is written or sent.

| µs a listing, all copies | Measured | Roofline of this design | With bases shipped, and one compression |
|---|--:|--:|--:|
| Router, which analyses each listing once for all members | 65 | 40 | 40 |
| Record store, of which over half of its own threads' time is zstd | 175 | 105 | 65 |
| Adding to deltas | 115 | 65 | 20 |
| Two folds, and paging in | 215 | 175 | 140 |
| Word counts, claims and the bank | 90 | 20 | 20 |
| Replication's loop, with the choice of server; the network | 100 | 35 | 35 |
| Compilers, collectors and the rehearsal of searches | 207 | 0 | 0 |
| **All** | **967** | **440** | **320** |

Compiling is a fixed 20 s for each server, so it matters less on large ones. The rest is flat: apart from zstd, no method has 5%. The servers write 62 KB to files for each listing, and keep 11.
So 500 needs shipped bases and one compression, and then a cluster that runs within 1.6 times its roofline, where this one takes 2.2.

## What was changed

One thread claimed, counted and landed 100,000 listings of 300 words, of which 52 were not steered, with 2,000 in flight. The machine's speed changed twofold between runs, so only figures of one row compare.

| Change | µs to claim; count; land, before | After |
|---|--:|--:|
| A word's slot is found by cuckoo hashing, without a branch | 14.5; 24.4; 9.4 | 11.5; 19.8; 10.4 |
| The counts have huge pages | 11.5; 19.8; 10.4 | 11.5; 20.1; 9.2 |
| A claim's unsteered words are only tallied in shared counters, while that bound shows room | 6.0; 12.6; 5.1 | 4.7; 12.7; 2.8 |

Huge pages gained nothing that this could show, with 220,000 distinct words. They were kept since the counts grow with the vocabulary.
The last row is against a version that fetched the exact map's cells ahead, which had gained about a tenth, and which it replaced.

In the cluster, the counting thread went from 0.71 and 0.74 of the store threads' time, whose code did not change, to 0.62 and 0.60. It is one of a server's few threads that cannot use a second core.
A router also looks for half surrogates many bytes at a time, which had been 5 µs a listing.

## Tried or weighed

| Idea | Verdict |
|---|---|
| zstd level 1 or 2 with the dictionary | Level 1 took 17 µs against 21 on the benchmark, for 13% more disk. On real adverts it was no quicker, and took 29% more. |
| Compressing once | About 50 µs. It needs [a dictionary that members share](source-compression.md#where-a-dictionary-lives). |
| Shipping each share's base | About 130 µs, and only while nobody searches. Members must still fold the pieces, and cannot cover until those have come. Not built. |
| Standby's first fold without postings | About 30 µs, but a cover in a load would wait four times as long. Not built. |
| Putting off the rehearsal until a load ends | It can halve the load's speed for 30 s, but most of its CPU would only come later, and the first searches would be cold. |
| Claiming once for a batch, to end [the crawl of a first load](bugs/first-load-crawls.md) | It cannot. On a nearly empty server no common word is far below its cap, and the pace is set by [how fast caps can follow](pacing-a-first-load.md). |
