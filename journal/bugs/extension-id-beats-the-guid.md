# load took company:id for a listing's id before its guid

Status: fixed
Kind: lost data

**Found by** a tester, on real processes.

**How it showed.** RSS items had a `guid`, and their employer's `company:id`. With `--same-feed`, a new job replaced an older one of the same employer.

**Cause.** A field's name drops its prefix, and `id` ranks above `guid`.

**Fix.** A field of another namespace is picked only if the feed has none of its own. If the index already has ids from it, they are kept, so that the feed is not doubled. `--same-feed` then stops and asks, since nothing shows whether they are the listings' own.

**Test.** `FeedsIT.aFeedsOwnIdGoesBeforeOneOfAnotherNamespace` and `anIndexThatHasIdsFromTheOtherNamespaceKeepsThemAndLosesNoListing`.

**Cost.** One search for such a feed, and `--id-field` in place of `--same-feed` for one that 0.3.0 loaded.
