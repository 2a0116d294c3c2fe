# A user with a filter got a 403 from `load --same-feed` while it had no listings

Status: fixed
Kind: other promise

**Found by** a tester of [the choice of ids](unchanged-rows-prove-the-wrong-ids.md), before its release.

**How it showed.** The load ended with "may not export". 0.3.0 loads the file.

**Cause.** `IdChoice` asked whether the index is empty through `_export`, which such a user may not call.

**Fix.** It asks by a search, before anything else.

**Test.** `ScopedUsersIT.aUserWhoseFilterShowsNoListingLoadsWithSameFeed`.

**Cost.** One more search, for a file with `--same-feed` of which the index has no sampled id.
