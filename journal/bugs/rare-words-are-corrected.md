# The `term` suggester took rare words for misspellings

Status: fixed
Kind: wrong answer

**Found by** a review of the differences from OpenSearch.

**How it showed.** Among over 100,000 commoner words, "farrier" was corrected to "farmer" though a listing had it, and was never offered itself.

**Cause.** The suggester read only the statistics, which hold the commonest terms.

**Fix.** One preliminary search finds each word's 49 nearest terms, and another counts them. The statistics add the common terms beyond those.

At first the terms were sought only on the servers that `_only_nodes` named, so fewer were offered than by `2e4dda70`. All are asked now, also for a low `max_expansions`.

**Test.** `RareWordSuggestionsTest`.

**Cost.** Two more rounds to the servers for a search with a `term` suggester, which needed none. In one run under writes, a cluster answered a sixth as many a second.
