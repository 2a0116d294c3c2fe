# Restarting, and the first 30 seconds

**Goals.** A restart serves again in 10 s. The first 30 s after a load or a restart take half the peak with p99 under 100 ms.
**Result.** A whole cluster is green after about 22 s and not 59 to 105, or about 32 s with the warm-up that it now waits for. Both goals are missed,
and on one core a server they cannot both be met while the JVM compiles at run time.

Servers have 200,000 listings of 400 words. *Small* runs have 3 servers on a machine at a load average of 35 to 95, so only their CPU times count.
*Full* runs have 12 servers, a router and three coordinators on 12 cores of an idle machine, and are offered 4,000 searches a second from green. Each is one run.

## Where the time went

| One server of a small run, to green | CPU s before | After | Change |
|---|--:|--:|---|
| Scanning the record store to check the index | 5.7 | 0.9 | A checkpoint (2eb16d2) |
| Scanning it again, and analysing, for word counts | 14.4 | 2.0 to 3.5 | Counting from the index (281c1e6) |
| Moving listings, and indexing, folding and counting them | about 40 | 0 | Forgetting a withdrawn report (281c1e6) |
| Compiling | 12 | 4 | Less ran |
| All threads | 86 | 14 | |

We suspected the scans, the checksums and the rehearsal. But every group was in sync after 25 s, and green came after 98 s, or 176 s with the checkpoint
alone. A server reports all-zero counts before it has opened its groups, and then no counts while it recounts. Leaders kept the zeros. So they moved
listings to whichever server finished counting last, and then back again, in 1,700 and 4,500 versions of the map. Checksums take about 0.3 s.

## The checkpoint

It has since been [removed](index-agreement.md), because it hid listings.

| Way | Verdict |
|---|---|
| Scan only the keys | A key has no version, so an edit would not show. |
| Fold the deltas at a clean stop | No help after a crash. |
| Replay the log from the last fold | The log would keep minutes of entries, which now die before they reach a table file. |
| **Note the live slots, the ids in the deltas, and each group's point in its log** | Chosen. It is about 130 kB. |

Only the last was built. It is rewritten after each fold, and once a group has changed by 32 KiB, which is half of the least that a log keeps. So the log needs no
knowledge of it. A start reads the ids that the log has edited since, and those of the deltas, from one snapshot of the store.

It is a statement about immutable files and about points in logs, and two logs with the same point agree up to it. So an old checkpoint is never false, only
useless, and it needs no sync. Without its files, its checksum, its cluster or that very point, a group is scanned as before. That is usual after a power loss
and after a crash in a bulk load. Any failure of the index deletes it. What is lost is a full comparison at every start, which would have hidden a bug in indexing.

Word counts have no checkpoint, since replaying an edit needs the listing as it was, which the store has overwritten. They are tallied from the bases' 80M term
numbers. That is the one step still in proportion to all listings, apart from checksums. Searches do not wait for it, but green does.

## The roofline is the compiler

| CPU s in a full run | A server | The router |
|---|--:|--:|
| Starting an empty cluster, which is green in 7 to 9 s | 4.5 | about 9 |
| The index and the counts, with their collections | 5 to 6 | |
| Compiling until 4,000 searches a second are served well | 15 to 17 | 18 to 20 |

So 12 cores need about 12 s to start, and 15 s more to compile. A server's optimizing compiler makes 3.4 MB of code, a third of it for searches, at about
4 µs a byte. Until then a search costs three to ten times as much, and half the peak is an overload in which compiling and searching starve each other.

| Full run, before the vector loops | Green, s | Correct/s in 15 s | p99 ms | p99 in seconds 1, 2 and 3 |
|---|--:|--:|--:|---|
| The server and the router each rehearse alone, for 8 and 4 s | 22.5 | 1,071 | 3,269 | 3,473, 2,998, 2,884 |
| They rehearse for 20 and 15 s | 32.1 | 3,046 | 2,224 | 2,408, 2,081, 1,335 |
| The server goes on at low priority until searches come | 24.9 | 2,689 | 2,562 | 2,818, 2,671, 2,376 |
| It goes on at full priority, and the compiler is at nice 5 after green | 33.0 | 3,177 | 2,906 | 2,785, 3,162, 2,998 |
| That, with `PerMethodTrapLimit=0` against recompiling | 20.8 | 2,440 | 1,851 | 2,015, 1,786, 1,384 |
| The AOT cache with profiles, on all nodes | 21.1 | 3,103 | 1,565 | 1,688, 1,319, 827 |
| The cache, and the server goes on until searches come | 34.4 | 3,844 | 436 | 573, 162, 93 |

Longer rehearsals hardly helped the first seconds, though the kernel was then down to 85 µs. They miss frames, merging and the reading of hits.

**The AOT cache** was the best single change, and is not used. With `--add-modules=jdk.incubator.vector`, Java 25 writes a cache without linked classes, and we found
no profiles in use. The vectors make every search 14% cheaper. The cache also needs a training run on a loaded cluster after every build, and 56 MB a role. It was [tried again](#why-searches-were-shed-and-what-is-left) with profiles.

## Rehearsing through the whole cluster (96753dd)

Once an index is large, a router sends searches made from its own listings through a private HTTP port and the real servers. A router that has just started
answers at once but is yellow until that ends, so green means ready for load. A server that nobody can cover for no longer waits for its own rehearsal: the first
groups are in sync after 6 to 8 s, and not 13 to 16.

| Full run, with the vector loops | Green, s | Correct/s | p99 ms | Rehearsed in 20 s | A server's optimizing compiler, to green |
|---|--:|--:|--:|--:|--:|
| After a load, without it and without vectors | | 3,450 | 1,158 | | |
| After a load, with it | | 3,424 | 427 | 13,465 | |
| After `kill -9`, with no rehearsal of the server's own | 31.1 | 1,548 | 1,373 | 6,417 | 11.3 s |
| Lower thresholds for that compiler | 44.2 | 2,457 | 2,019 | 6,900 | 16.9 s |
| `MaxInlineLevel=5`, `InlineSmallCode=600`, `FreqInlineSize=100` | 32.9 | 2,990 | 882 | 25,097 | 8.0 s |
| As shipped, offered 7,500 | 32.4 | 4,837 | 958 | 17,039 | 12.0 s |
| That, with a class-data archive and all nodes in one session | 33.0 | 5,061 | 616 | 18,687 | 11.9 s |

**These rows are poor evidence.** Five servers died at about the end of the load, probably of a full heap, as others did at that commit. The later runs were still
repairing and folding. So the rehearsal's own gain after a restart is not known, and it costs about 10 s of yellow.

Two leads remain. Less inlining cut compiling by a third, but [made searches 4% slower](jvm-options.md#inlining-less-702b5c6). A class-data archive
had servers listening after 2.8 s and not 4.5, and the router after 4.0 s and not 8.2, but is written at a clean stop, which it delays.

## Why searches were shed, and what is left

After a restart, twelve servers shed 44 to 61% of half their peak for 10 s, where the release had shed 35%.

**Method.** Four servers of 40,000 listings and a router on five cores were killed and started again. From green they got 5,000 searches a second, about half their peak, and 80 edits.
The machine's load average was 50 to 125, and each row is one run. Unless each server was held to one core, this small cluster queued for 2 to 3 s in place of shedding.

**The likely cause is one search thread against two compiler threads.** At green a search already cost what it does later, but the optimizing compiler took 40% of the servers' CPU, for code that runs once a frame or a write.
Since the release, each server searches only on its part of the cores, where eight threads had outweighed the compiler's. Capacity is measured by the clock, so routers shed.

| Each server on a core of its own | Shed | A search thread's wait for its core, s | p99 ms in seconds 1, 3, 6 and 10 |
|---|--:|--:|---|
| The compiler keeps its priority until it is quiet | 16% | 4.2 to 4.8 | 1,050; 727; 195; 197 |
| **It gives way when the rehearsal ends** | 0 | 2.1 to 2.3 | 1,346; 712; 130; 82 |

**The rehearsal took too few branches.** Java's log of deoptimizations showed the HTTP decoder, the JSON reader and a dozen methods of the kernel thrown away in the first second.
Real clients spelled headers in lower case, closed connections, sent long numbers, and asked for facets of many values. The rehearsal now does too (5b67ba03). Without writes, the first second's p99 fell from 377 and 475 ms to 125.

**The first writes still stall searches.** With all this and [less compiling](jvm-options.md#smaller-methods-only-f9372e78), the cluster was green after 25 to 37 s and shed nothing. Its p99 was 1.2 s in the first second, and about 100 ms or less from the seventh.
With `bench` on the same cores, at 4,000 a second, it stayed at 70 to 180 ms. Twelve servers were not measured again.
A server's first edit loads or makes 300 classes over half a second, and frames wait for edits. To rehearse that would take an index that no client sees.

| Tried and dropped | Result |
|---|---|
| The AOT cache, trained on this very load | Green no sooner, and as much compiling. At 7,000 a second, the first 10 s had a p99 of 950 ms and not 2,320. It still needs a loaded cluster after every build. |
| All nodes in one session, so that priorities count between processes | At 5,000 a second, all four runs shed 20% or more |

The vector module need not rule that cache out. Its classes can go on `-Xbootclasspath/a`, with five `--add-exports` and the three experimental `EnableVector` options. Classes are then linked ahead, and vectors are as fast.

## One server

A server's own rehearsal is now 5 s and not 8, so that a start of about 4 s fits in 10. That sum has not been timed on an idle machine. In a small run at a load
average of 160 to 200, under 1,000 searches and 60 writes a second, a server was in sync in all its groups 25, 18.5 and 16.7 s after `kill -9`, a clean stop and `kill -9`. It was 65 s before, on 12 servers.
No answer was wrong, stale or partial. That cluster had itself just started, with only 3,343 searches rehearsed, and in its first 13 s it refused half of the searches and let one time out.

## What the first seconds are spent on

Three servers of 60,000 or 200,000 listings and a router were killed and started again, on three to five cores of a machine at a load average of 50 to 190.
From green they got 2,500 to 7,000 searches a second. **The goal is still missed:** p99 was 0.7 to 2.3 s in the first second. With 4,500 a second on four cores, it was under 100 ms from the fourth to sixth.

| The first 2 s at 7,000 a second, without writes | Cores, of five | When warm |
|---|--:|--:|
| Compilers | 1.4 | 0.1 |
| Servers reading hits, since the router's cache is empty | 1.05 | 0.05 |
| Servers' search threads | 0.85 | About 1 |
| The rest, mostly the router | 1.5 | 1.2 |

So the start is an overload, and the queue that it leaves takes seconds to drain. A router also threw away about 120 compiled methods at its first real requests, though it had rehearsed. Most were Netty's, Jackson's and the JDK's.

**A wrong guess: the first writes.** On an idle cluster the first edit took 187 and 234 ms, but no search beside it took over 29 ms. Without any writes, the first second's p99 was still 0.7 and 1.4 s. So no rehearsal of writes was built.

| Tried and dropped | Result |
|---|---|
| 512 connections in the rehearsal, not 64 | Up to 26,000 searches in its 20 s, not 7,000, but as few as 6,400 in other runs. So many pass admission's pool of 256, and could get a client's search shed. |
| A rehearsal of 58,000 searches | Green about 10 s later, and frames still took up to 400 ms. |
| The compiler gives way after 15 s of searches, if the rehearsal has not reached 25,000 | Lowered by hand at green, it ended shedding of up to 70%. But admission was changed meanwhile, and in six pairs neither build shed. This one's p99 was worse in five, by up to 70%. |

`bench` on a single core is no judge of this: its own compiling gave a warm cluster a p99 of 2 s. The figures for p99 come from a minimal client that replayed its searches.

## Every member did the same group first

When all servers started together, each compared its groups in the order of their numbers. So the last group had no copy until some server had done all of its work.
Each now begins with the groups that have the fewest running copies, and among those with the ones of which it is the first member. A server's own rehearsal ends if its groups lack copies, and a router's waits until every group takes writes.

Four servers of 75,000 listings shared four cores, at a load average of 40 before and 70 after. Each figure is one run, in seconds from `up`.

| | Before | After | After, with every index rebuilt |
|---|--:|--:|--:|
| First group has a copy | 11 | 13 | 20 |
| Complete answers | 17 | 19 | 41 |
| Every group takes writes | 27 | 23 | 65 |
| Green | 39 | 45 | 106 |

**So no gain is shown for complete answers, and the goal of 15 s is missed.** Before, two of the four servers were twice as quick as the others, and had every group between them.
Of the 19 s, starting Java and opening the store took 6.5, and unpacking the bases 6, before any group was compared. A fifth of the unpacking went on reading the memory figures for each block.

## Two waits that a whole restart had

**Searches waited for term counts.** Only the keepers' memory had them, so after every server had restarted a search waited up to 15 s for a first count. That ran at low priority, and saw only the listings that had been opened.
The waiting searches filled the router's places, and all others got a 429. The file that notes the newest version now holds its counts too, about 1.2 MB. They serve until every listing can be counted. It is not synced, since a lost or torn file only brings the wait back.

**A server that nobody covered for began its rehearsal.** It stopped at once, but the first frame had already set the compiler to work on the vector loops, while groups still had no copy. It now begins none.

Neither gain was timed by itself. The figures below have both.

## Where a whole restart stands

Four servers of 200,000 listings, a router and three coordinators shared five cores. Each figure is one run. Other work used those cores too, at a load average of 100 to 125 on 32.

| From `up` | No clients | 2,000 searches and 80 writes a second, from `bench` on the same cores |
|---|--:|--:|
| Complete answers, s | 13.5 | 39; over 57 |
| Green, s | 44 | 64; 81 |

The run with no clients lost some time to a first form of [readmission](readmission.md#what-it-costs).

| One server, restarted alone | CPU s | Its floor |
|---|--:|---|
| Java's compilers | 12, and 22 once searches come | Java 25's AOT cache holds no compiled code, and [left it as it was](#why-searches-were-shed-and-what-is-left). |
| Comparing 600,000 listings with the index, and opening 840 MB of bases | 10 | RocksDB takes 40% and the kernel 18%, as each listing is one read from a blob file. Only [a digest in each group's state](index-agreement.md) would spare those. |
| Counting words | 3.6 | It reads 80M term numbers, at about 45 ns each. |
| Its rehearsal | 3.4 | |
| Loading classes and the rest | 4 | The AOT cache would save part of it, but needs a loaded cluster after every build. |

So a server needs some 40 s of one core before it is warm, and **the goals of 15 s and 45 s are missed under load with a core for each server**. Half of that is the compiler, which no setting tried so far has cut further.

### Refusing searches while the index opens

Under load the comparison had 80% of a server's core until searches came, and under a quarter afterwards, so it lasted 45 s. We had servers refuse all frames until it was over, if the whole cluster had restarted and clients wanted over 100 searches a second.
Three servers that each held 800,000 listings shared five cores with the router and `bench`, at 2,000 searches a second. Each column is one run.

| Seconds from `up` | As it is | Refusing |
|---|--:|--:|
| Complete answers | 30 | 38 |
| Writes have caught up | 47 | 29 |
| Part of searches shed, 44 s in | 59% | 52% |
| Green | 61 | 53 |

**It was not kept.** The comparison still had under half of the core, since the compiler and the writes took what the searches left. The searches' own compiling then began from nothing, with 7 s of no answers.
The work is the same in any order, so only less of it will help: a start that need not read every listing, and compiled code that outlasts a restart.

### Under load, ten seconds at a time

**The goals are still missed, and no order of the work helped.** A server needs about 37 s of CPU and a router 38 before they keep up. Nearly two fifths of the server's is compiling, and over half of the router's.

**Method.** Two servers that each held 300,000 listings, a router, three coordinators and `bench --event restart` shared three cores, at 3,000 searches a second. The machine's load average was 100 to 200, so the cores were slow.
That gave what twelve servers on twelve cores had: mostly 429s, 53 partial answers, a write of 43 s, and green 70 s after the start. The table is from async-profiler. The cores were never idle, so neither disks nor timers were the limit.

| CPU s, by seconds after the start | 0 to 10 | To 20 | To 30 | To 40 | To 50 | To 60 |
|---|--:|--:|--:|--:|--:|--:|
| One server's compilers | 1.4 | 2.6 | 2.8 | 2.6 | 2.9 | 1.8 |
| Its starting | 2.0 | 0.1 | | | | |
| Unpacking bases, comparing and indexing | 0.1 | 2.9 | 1.6 | 1.0 | 0.1 | 0.1 |
| Searching, and reading hits | | 0.1 | 1.4 | 1.4 | 2.3 | 2.5 |
| Replication, the store and the network | 0.2 | 0.8 | 0.9 | 1.3 | 0.5 | 0.5 |
| Counting words and terms | | 0.1 | 0.1 | 0.1 | 0.8 | 1.7 |
| The router's compilers | 2.5 | 4.4 | 3.7 | 3.9 | 4.1 | 2.9 |
| Its HTTP threads | 0.9 | 1.2 | 1.0 | 1.1 | 1.1 | 1.1 |
| Correct answers a second, at the end | 0 | 0 | 54 | 283 | 1,552 | 2,919 |

**Wrong guesses.** A refusal costs a cold router about 35 µs, so refusing all 3,000 takes a tenth of a core. And credit does not lag: a search thread had a sixth of its server's CPU, and admission let in what that could answer.

| Tried on those two servers, one run each | Slowest write, s | Half of searches answered after, s | Green, s |
|---|--:|--:|--:|
| As it is, with the profiler | 43 | 48 | 70 |
| No group is ready until all are compared. The comparison took 12 s, not 20, and searches then began from nothing. | 40 | 55 | 69 |
| Counting words gives way, and so do the compilers from 37 s on | 49 | 50 | 74 |

Three servers on the same cores had too little for any answer within 40 s. `bench`'s 2,048 connections were all waiting, so its searches timed out in its own queue.

| Tried on three servers, one run each | Slowest write, s | Green, s | Verdict |
|---|--:|--:|---|
| As it was; the second with the profiler | 64; 80 | 74; 82 | |
| Suspended writes look at their permits ever more seldom, and a router admits 256 searches until it has heard a capacity | 60 | 79 | The first is kept. The second sheds a burst that warm servers would take. |
| Those, and the compilers give way from 29 s on | 57 | 79 | Still next to no answers |
| Those two, a class-data archive, and eight threads to compare | 53 | 77 | The archive brought the index's opening 2 to 3 s forward, and takes 7 s of CPU and 40 to 60 MB a role to write. The threads gained little of the core, probably since they sleep at each slice's end. |

**Two wastes were removed, and are too small to show in those times.**

| Waste | CPU s before | After |
|---|--:|--:|
| A starved router suspends its writes, and hundreds of them asked the kernel about their connections every 10 ms. The figure is all of its worker threads. | 4.3; 5.0 | 2.0; 2.5; 1.7 |
| The optimizing compiler worked on Java's loading of classes, in a server; in a router | 0.6; 0.3 | 0 |

What would help is paying once for each machine, by running one server on it, and compiled code that outlasts a restart, which Java 25 lacks.

### Once writes no longer waited for the index

**The aim is missed here, and was not measured where it is set.** It is complete answers within 20 s and no failure after them, for 2.4M listings on three servers with twelve cores.

**Method.** Three servers that each held 400,000 listings, a router, three coordinators and `bench --event restart` shared four cores, at a load average of about 100 on 32. They got 900 searches and 40 writes a second.
So a core had half as many listings as in the aim, but three times the starting and compiling, and `bench` besides. Each row is one run, in seconds from the start. The first two also recompressed their stores, for up to a tenth of the CPU.

| | First complete answer | Complete answers by 77 s | Slowest write | Green |
|---|--:|--:|--:|--:|
| Groups [take writes before their indexes are ready](bugs/one-closed-index-stops-the-cluster.md) | 67 | 2,085 | 49 | 97 |
| That, and no group answers until all are compared and the kernel is rehearsed. Not kept. | 60 | 1,661 | 37 | 91 |
| **The first, and a router holds 256 searches while they find no server** | 50; 49 | 4,037; 4,708 | 44; 48 | 97; 94 |

At 1,500 searches a second, 0.3.0 had its first complete answer after 48 s, and a write of 64 s. The first row's build had none in 57 s at that rate, and a write of 65 s. So **leading early gained nothing under this load**, though every group took writes after 17 s.
In no run was the cluster green before `bench` stopped, which it did at 77 s in the table. It took 14 to 29 s more, mostly to count words.

| CPU s of all nodes in the last row, of 20 in each 5 s | At 10 s | 20 | 30 | 50 | 70 |
|---|--:|--:|--:|--:|--:|
| Compilers | 4.1 | 4.4 | 6.4 | 6.8 | 5.7 |
| Starting Java, and the coordinators | 10.8 | 1.4 | 0.5 | 0.6 | 0.6 |
| Opening, comparing and indexing | 0 | 5.3 | 2.8 | 2.0 | 2.0 |
| Replication, the store and the network | 0.6 | 3.2 | 3.4 | 3.4 | 3.1 |
| Searching, and reading hits | 0 | 0.1 | 1.3 | 2.6 | 3.1 |

The cores were never idle, and each busy thread had a tenth of one. So the comparison, which needs about 35 s of CPU in all, lasted over a minute. In a profile of a start without clients, unpacking the bases was two fifths of the index's work, reading the store over a quarter, and indexing what the deltas had held an eighth.

Two faults showed beside the lack of CPU:

- **A queue of searches that nobody still wanted.** Servers that refuse every frame look idle, so the router gathered thousands. They were all searched as the first groups became ready, when the servers were coldest. Frames queued for 11 s, and for 35 s no client got an answer. The cap ends once searches are answered, so it sheds no burst that warm servers would take.
- [A stop during a fold](bugs/unfinished-fold-slows-a-start.md) made the comparison rest as a repair does. That start took 181 s.

**A digest in each group's state would not spare the comparison.** A base's file does not say which slots have died, and a delta has no file, so after any write the sums differ. It would also need the [checkpoint](#the-checkpoint) back.

## Joining all groups together

A restarted server joined each group as soon as its index had compared it. For the next 10 to 20 s its indexer was busy with the others, so its neighbours' covers and commits waited for it to show edits, and its own share of the CPU went on cold searches.
Its groups now wait for each other's indexes, for up to 20 s, and it joins them all when it has [counted its words](readmission.md).

That moved the trouble: the server was green before it had answered a real search, and the next machine was stopped while it was cold. So a busy server now keeps health yellow until it has answered 25,000 searches, or for 20 s.

The cluster above was rolled by `bench --event roll` at 2,000 searches a second, on quieter cores. Each row is one run. The two processes that start share the five cores with those that cover for them, as they would not on real machines.

| | From a stop to green, s | Seconds with p99 over 100 ms | The worst second's p99, ms | Slowest write, ms |
|---|---|--:|--:|--:|
| Joining group by group | 25; 42; 28 | 11 of 95 | 328 | 505 |
| Joining together | 17; 22; 23 | 14 of 95 | 442 | 649 |
| That, and yellow while cold | 24; 44; 33 | 16 of 110 | 309 | 479 |

In the last run the router was of the build before, and the first server was green too soon. **So the roll is still over 100 ms for a few seconds after each stop, and one run each shows no more than that no write took 500 ms.**
The gain is clearer for `--event kill`, whose worst second while the server rejoined fell from 178 to 71 ms, and its slowest write from 322 to 199.

## The other events

These ran on the same five cores, with `bench` among them. Each row is one run, with no failed request, no 429 and no wrong answer.

| Event | Listings a server | Searches a second | The worst second's p99, ms | Seconds over 100 ms | Slowest write, ms |
|---|--:|--:|--:|--:|--:|
| Kill | 200,000 | 2,000 | 100 | 0 of 62 | 199 |
| Freeze | 200,000 | 2,000 | 219 | 2 of 35 | 2,603 |
| Lose | 200,000 | 3,000 | 598 | 17 of 190 | 853 |
| Drain | 10,000 | 3,000 | 172 | 5 of 40 | 407 |

After the loss one server had to take all twelve groups, for the sake of zones, and green came 262 s after the kill. The peak of this cluster was not measured, so the rates are not known to be 70% of it.

## The steps of a start

| Step | What happens |
|---|---|
| The search index opens | Its files are read and checked, and each group is [compared with the record store](index-agreement.md). |
| A server warms up | With 20,000 listings or more, it runs made-up searches for up to 5 s while its neighbours cover for it. If none can, it answers at once. |
| A router warms up | Once an index has that many on each server, it sends 30,000 made-up searches through the cluster, for up to 20 s, unless clients come first. After a start it answers meanwhile, and is yellow. Its metrics call them `rehearsal`. |
| Java goes on compiling | For a minute or more. After 25,000 searches, a server's compiler gives way to its other threads. Writes are not rehearsed, so the first take up to a quarter of a second on idle servers. Until a router's cache of hits has filled, servers also read most hits from their stores. |
