# With shared scores, a suggester showed words that only others' listings have

Status: fixed
Kind: security

**Found by** a tester who asked for spellings in a point in time.

**How it showed.** A public site whose filter leaves out drafts was offered `falcon` for `falcin`. Only a draft had it.

**Cause.** Where they cannot search first, suggesters take their words from the statistics, and shared scores gave the user those of the whole index.

**Fix.** Under a filter the statistics count any term, and name none.

**Test.** `ScopeFiltersTest.sharedScoresShareNoWords`.

**Cost.** Such a user gets no spellings in a scroll or a point in time. A fuzzy word or a phrase's prefix that is not expanded first weighs as it was typed, so its scores can differ from an admin's.
