# A null in a scope's filter opened the index, and a wrapped `now` was 1970

Status: fixed
Kind: security

**Found by** a tester who gave users the queries that a delete by query refuses.

| How it showed | Cause | Fix |
|---|---|---|
| With `{"bool": {"filter": null}}`, a user read and deleted another's listings. | Only writes by query and aliases looked for nulls. | `ScopeFilter` reads every filter as a write by query's. `user add` refuses one that fails with no mapping at all. One in the file shuts its user out, and health says why. |
| Within a `wrapper`, `expires >= now` showed expired listings. | The fence looked for the letters `now`, and otherwise parsed at time 0. | It parses at the present time, and again whenever the parser has read the clock. So the filter works, and need not be refused. |

Taking every error without a mapping for a bad filter was wrong: a decay, a `terms_set` and an index's own analyzer fail there too. Those are left to the fence of each index.

**Tests.** `ScopeFiltersTest` and `CredentialsTest`.

**Cost.** A router parses each filter once more when it reads the file. Health is yellow until the user is mended or removed.
