# A search for similar jobs through a filtered alias found none

Status: fixed
Kind: wrong answer

**Found by** an independent check on real processes.

**How it showed.** `more_like_this` found nothing if its example lay outside the filter of an alias or a `hybrid`. An alias's `_name` and `inner_hits` showed in hits. `jobs-*,-jobs-no` selected nothing.

**Cause.** Every preliminary search was narrowed, even a read by id. The filter was parsed as part of the search. An exclusion removed the alias's whole index.

**Fix.** Examples are read outside the filter, which adds nothing to a hit. Excluding a filtered alias leaves the index's other filtered aliases.
OpenSearch 3.5 shows the whole index once the last of them is excluded. We show none, since a delete by query may follow.

**Test.** `HybridIT.anExampleIsFoundOutsideTheFilterOfAnAliasOrAHybrid`, `HybridIT.anAliasAddsNothingToItsHits` and `HybridIT.excludingAFilteredAliasLeavesTheOthers`.
