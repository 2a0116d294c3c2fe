# What only a real server shows

**Problem.** A search cost each of 12 servers 46 µs, and the kernel alone 16 to 25. The goal is 15 µs for the whole server. **It is still missed by far.**
The kernel's own profile is flat, so we looked for what a real server does that the kernel's benchmark does not.

**Method.** Three servers of 200,000 listings, a router and `bench` shared five cores of a machine at a load of 50 to 90, with 20 writes a second for each server. All times are high by a third or more.
Ratios for the kernel are from JVMs that [take turns on one core](cache-misses.md), in frames of 300 or 192. Equal variants agree within about 1%.

## Where the time went

One server, two minutes after a restart, at 10,000 searches a second in frames 20 ms apart. It used about 50 µs a search.

| Part | % | Floor |
|---|--:|---|
| Matching | 17 | With the next two rows, 900 lines of the index at 5 to 12 ns: about 7 µs, of 22 |
| Ranking, and writing hits | 17 | |
| Facets | 9 | |
| Reading plans, looking up terms and binding | 13 | Some 20 lookups: 0.5 µs, of 6 |
| Leases and replies | 4 | By the frame |
| The network thread | 9 | By the frame, and about half by the write |
| Writes: store, replication, indexing and word counts | 18 | [By the write](write-cost.md) |
| Reading hits | 1 | |
| Folds | 2 | |
| The compiler, now busy with writes and folds | 6 | None, in time |
| All else | 4 | |

So the floor for a whole server is not far under the goal. Writes take a tenth of a core, which is 3.5 µs a search at 30,000 a second, and memory takes 7.

## What each change gains by itself

| Change | Gain |
|---|---|
| Vector loops that need no profile | A seventh of the search thread on the server where it struck, and nothing on most |
| Emptying a small base into the delta | The kernel takes 0.95 of the time. Folds took 1.5 µs of a search in place of 3.2, in one run. |
| A longer gap between frames for busy servers | At 5, 10, 20 and 30 ms, a server took 48.9, 43.9, 42.2 and 39.9 µs, and the router 100, 92, 87 and 87 |
| Pieces of at least 200 plans, not 100 | Too little to see in the noise. Each piece refills the caches, which would undo the longer frames. |
| Running a frame's plans in order of likeness | 0.956. By kind alone, without place or word, 0.973. |
| Deleting four kinds of reading ahead | 0.988 |
| The kernel's changes together, without a small base | 0.95, and 0.94 on New York's job texts |

**All together they gained less than their sum.** At 7,000 searches a second, the three search threads took 44.5 µs before and 41.8 after. With the servers on two cores they took 39.1 and 38.0.
The whole server took 98 and 91 µs, and then 94 and 85, of which up to a third was folds and the compiler. Each is one run, and the later build had other changes too.
Search threads there were busy about a third of the time, so the gap hardly grew. The five cores could not drive them harder.

**Vector loops.** On one server, counting a set made an object of every vector, in fully optimized code. It had been compiled during the load, probably before the Vector API's own methods had a profile.
A vector that a loop carries round has only its declared class, so the compiler needs a profile to inline its methods, and never tries again. With `-XX:-UseTypeProfile` the kernel took 5.9 times as long and allocated 249 kB a search.
A cast to the exact class makes that 1.1 times and 3.9 kB. With AVX2 it allocates no more. Compiling later would only have made it rarer. No test holds this, since the result depends on the processor.

**Small bases.** A restart finds the delta in files, and a load ends with a small base too. Until the next large fold, up to ten minutes later, each search read three segments, and the small base was folded again every 27 s.
So every comparison that began with a restart measured this state. Folding it all at once would take 7 s of CPU for each shelf. Copying the listings back takes an estimated 0.15 ms each.
It starts only once writes have half filled the least delta, so it stays out of the first seconds after a start.

**The gap** was 10 ms times the servers' load, or 5 to 7 ms at the peak. Four times that would have slowed clients that wait for each answer, as [an earlier rule](frame-pacing.md) did.
It is now at least 30 ms times the square of the load, which changes nothing below a third. By calculation, 128 such clients on idle hardware lose up to a fifth of their rate.

**Likeness.** The router gives each plan two bytes: radius or not, facets, a phrase, scores, and a hash of its place or first word. Ordering had gained nothing in frames of 48, which have few plans of a kind.

## Reading ahead, without the instruction

| Reading ahead for | Time without | Kept |
|---|--:|---|
| Eight plans' lookups | 1.045 | Yes |
| The texts of a phrase, with one threshold changed too | 1.03 | Yes |
| A wide set's bitmaps. Reading only the wanted lines gave 1.005. | 1.014 | Yes |
| A wide set's lists; columns | 1.007; 1.004 | No |
| Postings within a radius; hits' rows | 1.001; 1.001 | No |

## What failed, and wrong guesses

- **A score floor from the router** was not built. I expected hits to be a third of the cost, but three for seven gave only 0.956, and a floor needs a first round or a guess.
- **Reusing answers.** A trial kept the answers of searches that took over 25 µs, and reused one without a radius if no listing added or deleted since matched its query.
  Of 100,000 searches, with an edit for each 1,200, it found 1.6% and could reuse 0.6%, and took 1.01. The searches that repeat match so much that some write soon touches them.
  Patching counts and hits gave the prototype 6%, and needs a way to subtract from every aggregation.
- **Identical plans or words once for a frame.** The router already sends equal plans once, and 2% of a frame's cost shares its words.
- **Covers** still add 40 to 50%. A delta of 4,000 listings alone adds 18% to a search, and a cover reads a delta and a base, so 15% needs another layout.
- **Flat plans** were not built. Decoding is 3.4% of the kernel.
- **Unrolling the passes over sets** by hand: 1.04. **No bounds checks on vectors** gave 0.96 and 0.98, which is too little for letting a bug overwrite the heap.
- **JVM options.** No unrolling or peeling gave 1.03, no range check elimination 1.00, and Java's own limits on inlining 1.01.
- **Thresholds** for bit planes, for packing a column and for crowded edges of a radius: 1.00 to 1.005.
