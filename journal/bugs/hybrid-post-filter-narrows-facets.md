# A hybrid search's `post_filter` narrowed its facets

Status: fixed
Kind: wrong answer

**Found by** a tester of reports.

**How it showed.** With `min_score` and a ticked city, the facet of cities had only that city.

**Cause.** Only listings that passed the filter were scored, so `min_score` took the others out of the aggregations.

**Fix.** The aggregations run on the query as it is without the filter.

**Test.** `CombinedOptionsIT.eachPartOfAnAnswerDependsOnlyOnItsOwnOptions`.

**Cost.** Twice the preliminary searches, when a `post_filter` meets `top_hits`, or facets and `min_score`.
