# A very rare word weighed too little, so its listing could miss the first place

Status: fixed
Kind: wrong answer

**Found by** `bench`, with 2.4M listings and seed 1006. We first suspected the checker, since OpenSearch also failed it once in that step.

**How it showed.** A `multi_match` of `junior truck stibratet` on `title^3` and `description` put listings that score 9.97 first. The only listing with `stibratet` in its title scored 9.77, where exact BM25 gives 15.37. The matches and the total were not affected.

**Cause.** Terms outside the 100,000 commonest shared one count. `explain` showed 274 for this one, and its true count was 1. So its idf was 9.08 and not 14.29. The gap grew with the index.

**Fix.** From feature level 17, each version has [the counts of 8M more terms](../rare-terms.md), besides all that are in one listing. Past that the rarest still share a count, which for 30M terms in 400M listings moves a weight by 6% at most.

**Test.** `RareWordScoresTest`, `CensusTest` and `RareCountsTravelTest`.
