# A very rare word weighs too little, so its listing can miss the first place

Status: open
Kind: wrong answer

**Found by** `bench`, with 2.4M listings and seed 1006. We first suspected the checker, since OpenSearch also failed it once in that step.

**How it shows.** A `multi_match` of `junior truck stibratet` on `title^3` and `description` puts listings that score 9.97 first. The only listing with `stibratet` in its title scores 9.77, where exact BM25 gives 15.37. The matches and the total are not affected.

**Cause.** Terms outside the 100,000 commonest share one count. `explain` shows 274 for this one, and its true count is 1. So its idf is 9.08 and not 14.29. The gap grows with the index.

**Options, none built.** A compact filter of the rare terms for each power of two of their counts would bound the error. Asking the servers for a rare term's count would be exact, and cost those searches a round trip.

**Test.** None yet. To see it, load with `bench --listings 2400000 --seed 1006 --load-only`, and send that search with `explain`.
