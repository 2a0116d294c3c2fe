# A facet of 140 buckets was refused for having over 65,535

Status: fixed
Kind: other promise

**Found by** a tester of the search kernel.

**How it showed.** Five cities, three skills in each and eight bands of pay got `too_many_buckets_exception`, once the index had 100 cities and skills.

**Cause.** To keep counts exact, a server makes 100 buckets at each level of `terms`, or 10,000 in order of a metric, each with its sub-buckets.

**Fix.** After that error the router searches again with 1.5 × `size` + 10, and gives the error bound. The router decides, since a server cannot tell the default from a `shard_size` that was asked for.

A `terms` in order of a metric stays exact instead, at any depth. Servers rank all its keys by the metric alone, and a further search makes whole buckets for the keys that are shown.
That search ranks them again, and stands only if it has every bucket that it shows. Servers could have cut by their own metric, as OpenSearch's do, but an average would then lack most of its listings.

**Limits.** The ranking itself must fit the limit on a server's buckets, and a lower `shard_size` makes it so. Several indexes share no held view, so a search of them gets a 503 if writes change the top keys in each of 20 tries.

**Test.** `SmallFacetsTest`, and `CombinedOptionsIT.aSmallFacetIsNotRefusedForTheServersSpareBuckets` and `aSmallFacetInOrderOfAMetricStaysExact`.

**Cost.** Such a search runs twice, and once more for each level in order of a metric. So may one that is rightly refused.
