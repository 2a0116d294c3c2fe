# knn gave too few hits, and hybrid gave wrong scores and repeated listings

Status: fixed
Kind: wrong answer

**Found by** a review of the promises, and shown by a tester of the known bugs.

**How it showed.** Under edits, `k: 10` missed its count in 59 of 1,703 searches, and a `hybrid` hit had its other version's score in 132 of 2,974. With no write, 15 pages by `from` repeated 47 of 300 hits.

**Cause.** The last search took ids and scores from searches of an earlier moment. So did `rescore`, and words with a low `max_expansions`. The default depth of `hybrid` grew with `from`.

**Fix.** The last step checks what the earlier ones found, and starts again on held views if it has changed. See [one view](../one-view.md). The default depth no longer depends on `from`, and a page beyond it needs a `pagination_depth`. OpenSearch's plugin needs one for every page but the first.

**Test.** `OneViewIT`. `HeldViewsTest` was written with the fix.

**Cost.** That page has it. Deep `hybrid` pages without a depth are a 400.
