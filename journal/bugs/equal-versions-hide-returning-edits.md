# A returning server dropped changes at an equal version

Status: fixed
Kind: lost data

**Found by** a tester of servers that return after `declare-lost`.

**How it showed.** An edit and a delete by `external_gte` kept their version. After a loss an older export was loaded, and the returning holder set neither aside.

**Cause.** Only a strictly lower version made an id contested.

**Fix.** Equal versions are compared by a checksum of the source. Such edits, and all external deletes, become bulks with `external_gte`.

**Test.** `ReturnedServerIT.soItDoesWithChangesAtAnEqualVersion`.

**Cost.** A new edit at the same version is contested too, as is a source that differs only in spacing.

**A first version** contested equal internal versions too, so a listing that a client had written anew was set aside. `ReturnedServerIT.itSetsAsideWhatOnlyItHasAndHealthSaysSo` caught that.
