# A facet of 140 buckets was refused for having over 65,535

Status: partly fixed
Kind: other promise

**Found by** a tester of the search kernel.

**How it showed.** Five cities, three skills in each and eight bands of pay got `too_many_buckets_exception`, once the index had 100 cities and skills.

**Cause.** To keep counts exact, a server makes 100 buckets at each level of `terms`, or 10,000 in order of a metric, each with its sub-buckets.

**Fix.** After that error the router searches again with 1.5 × `size` + 10, and gives the error bound. An outermost `terms` in order of a metric finds its keys in a preliminary search instead, and stays exact. The router decides, since a server cannot tell the default from a `shard_size` that was asked for. A `terms` in order of a metric still makes all its buckets if it is a sub-aggregation, has `min_doc_count: 0`, or is in a scroll or a search of several indexes.

**Test.** `CombinedOptionsIT.aSmallFacetIsNotRefusedForTheServersSpareBuckets` and `aSmallFacetInOrderOfAMetricStaysExact`. `OpenBugsOfTheApiTest.aSmallFacetInOrderOfAMetricMayShowEmptyBuckets`, a `@KnownBug`, shows what is left with `min_doc_count: 0`.

**Cost.** Such a search runs twice, and so does one that is rightly refused.
