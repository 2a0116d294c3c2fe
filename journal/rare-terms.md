# Counting every term

**Problem.** A version of the statistics had the 100,000 commonest terms, and the others [shared one count](bugs/rare-words-weigh-too-little.md). The fix had to hold for 400M listings on 2,000 servers, with 50 routers and 30,000 searches a second.

Our model of that vocabulary is a power law with 30M terms, in which the 100,000th has 30,000 listings and the last has one. The shared count then makes a word of one listing weigh 47% too little.

## How many searches have such a term

We expected a few percent. These are 600,000 searches of `bench`'s full mix, against the counts of its 2.4M listings with seed 1006.

| Searches that are ordered by score, and have a term that | Share of all |
|---|---|
| Is not among the commonest | 38% |
| Of those, some listing has in that field | 27% |
| An endless cache lacks, in the first 36,000 searches | 27% |
| The same, in all 600,000 | 12% |

A search reads both fields, and most words that are common in descriptions are rare in titles. A router gets 360,000 searches in the ten minutes that a version lasts.

## Options

The costs are computed for 2,000 servers. Only the last option was built.

| Option | Messages and bytes | A search waits | Error | Verdict |
|---|---|---|---|---|
| Ask the servers, in the frames that go anyway, and cache | 3,600 or more further plans a second on each server | A second round, in 12% or more. That sets the p99. | None | A count would be of its moment and not of a version, so two routers or two pages would disagree. |
| Keepers hold all counts, and routers ask them | 1,200 or more requests a second at each of three servers | One hop, or a timeout if the keeper is frozen | None | It needs the same counting as the last option, and every parse must be able to wait. |
| A count-min sketch of 32 MB | 32 MB from each server at each recount | No | Thousands of listings | Its error is a share of the sum of all counts, so it is worst for the rarest. |
| Spell out 2M terms | 22 MB in a message, and 16 of those in a heap of 768 MiB | No | 13% of a weight | Too large, and still wrong. |
| A filter for each power of two | About 12 MB to each router | No | 3%, and any for a false positive | Filters cannot be summed, so this too needs the last option's counting. It would save two thirds of the bytes. |
| **Exact counts by hash, in each version** | See below | No | None for 8M terms, and 6% for the rest | Chosen. Cursors, scopes and failures work as before, since a version is still one value that every router holds. |

## How it works

While a server counts for the commonest terms, it also notes every term's 43-bit hash and count, outside the heap. The root then asks the tree for one range of hashes at a time, of 400,000 terms at most.
A sum that grows past that is cut short, and the next range starts there. So no sum is partial, and no message grows with the vocabulary. An index whose terms are all spelled out does none of this.

The root leaves out the terms of one listing, since that is the count of any term that it lacks. Past 8M terms it raises that floor. The others fetch the result in parts of 250,000 terms.

The sums also correct the commonest terms. A server passes up only its own 250,000 commonest, so one of them that six listings had was published with a count of 2. We had not suspected that until a test at level 16 showed it.

## Results

Three servers held 150,000 of `bench`'s listings, with seed 1006. For 1,000 words of each field, we compared the count in `explain` with the search's total.

| | Before | Now |
|---|---|---|
| Words of titles with a wrong count | 395 | 0 |
| Words of descriptions | 279 | 0 |
| Worst error of a weight | 21% | 0 |
| Bytes of a version | 1.1M | 1.7M |

The model's 30M terms went through the same classes in one process, once, on busy cores. The rows for the cluster are computed from that. None has been measured on one.

| For each recount | |
|---|---|
| Ranges | 80, so 160 messages for a server that is a leaf |
| A leaf sends | About 2 MB more |
| The root takes in | About 460 MB, and spends some 15 s of one background thread on it |
| The floor | 12 listings. Terms up to that count as 4, and weigh at most 6% too much or too little. |
| A version | 33 MB in 30 parts, which a router indexes in 0.2 s |
| A router finds a rare term in | 0.85 µs, or 0.4 µs among 230,000. A common term is found as before. |

**The price.** Keepers have room for two versions of that size, where they kept about 29. So a cursor by score on such an index lasts for ten to twenty minutes of writes, unless its router still has the version.

**The checker** allowed 35% for a word in under 1,000 listings. It now allows Evenkeel 10% from 100,000 listings, and passed all of 9,780 answers on 150,000 and all of 5,997 on 300,000, with seed 1006 and under writes.
On [2.4M listings with seed 1006](cost-of-the-fixes-in-0.4.0.md#the-main-job), it passed all 1,400 answers of `1c68b011` that it checked exactly. We also sent the `multi_match` that showed the bug, without its bound on the date, three times each to that commit and to 0.3.0.
The listing with `stibratet` in its title came first each time, with the 15.37 of exact BM25. The search with its date bound and the step of `bench` that sampled it were not repeated as they were, and the counts in `explain` were not compared at that size.
The 35% stays for OpenSearch, which counts by shard. It stays for smaller corpora too, since the checker goes by the counts as they were loaded.
