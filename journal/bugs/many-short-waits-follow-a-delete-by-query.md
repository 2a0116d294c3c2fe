# A given-up bulk with many new fields followed a delete by query

Status: fixed
Kind: lost data

**Found by** a tester of the fixes.

**How it showed.** A bulk whose 300 listings each brought a field took 8 s. Its client gave up behind a proxy, and deleted them by query. All appeared afterwards.

**Cause.** Only a single [wait for the coordinators](write-waiting-for-a-field-follows-a-delete.md) of over 1 s counted, and each took some 30 ms.

**Fix.** A request's waits are added up.

**Test.** A wait no longer has to be measured, since [any late write gives way](../order-of-arrival.md). `HeldUpWritesTest.aNewIdThatIsOnlySlowGivesWayToADeleteByQuery` holds that.

**Cost.** Such a bulk changes the mapping, so any later delete by query in its index can get it refused, even one that would not match. By the allowance for drift, a request that takes over 12 s can also mistake a delete from just before it for a later one.
