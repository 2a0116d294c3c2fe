# A bulk under way kept the old mapping, so a new field missed its listings

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients.

**How it showed.** A bulk that had a bad date, or had met an unrelated new alias, waited for balance. `PUT _mapping` and `_update_by_query` both succeeded.
The new field then missed about 4,700 of the bulk's 4,900 listings.

**Cause.** That of [bulk-stays-on-the-old-index](bulk-stays-on-the-old-index.md): the waiting writes were logged under the old version, behind the update by query.

**Fix.** [One rule at the leader](../outdated-writes.md).

**Test.** `MovedAliasTest.aBulkWithARefusedListingIsCheckedAgainUnderAMappingThatComesWhileItIsSent`, which fails with the old router, and `WritesTest.aWriteIsRefusedByALeaderThatKnowsALaterMapping`. `MovedAliasTest.aDynamicFieldDuringEveryTryCostsAWriteNoMore` shows that dynamic fields starve no write.

**Cost.** As there. A dynamic field no longer costs other writes a second try.
