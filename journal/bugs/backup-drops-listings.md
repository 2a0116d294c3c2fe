# An export could not be restored once its mapping had been tightened

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** After a field was added or `dynamic` became `strict`, half or none of the listings came back.

**Cause.** A restore was ordinary writes, which must fit the newest mapping. Stored listings need not.

**Fix.** What a bulk refuses, a restore sends to `_restore`, which stores it as a rebuild would index it. Only the admin may, since it passes over the mapping's rules. Loosening the mapping for the time of the load was rejected:
it cannot cover an object where a value belongs, and an interruption would leave it loose.

**Test.** `RestoreIT.listingsThatTheMappingHasOutgrownAreRestored`.

**Cost.** Such listings are sent twice.
