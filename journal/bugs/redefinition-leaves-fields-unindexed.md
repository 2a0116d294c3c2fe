# A redefinition succeeded, and stored listings still lacked fields

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** `_redefine` turned an object's `enabled` or `dynamic` on, or restated a field that `PUT _mapping` had added. Only listings written afterwards matched: 1 of 51.

**Cause.** Only writes mapped dynamic fields, so a build passed over those of stored listings. And whether to build was judged by the mappings alone, which do not show that a field came later than some listings.

**Fix.** A build stops at a listing with an unmapped field, as it does at one that it cannot read. The root adds the field to the new edition, and the build goes on. No earlier listing can have had the field, so nothing is built twice.
A write maps its fields for the new edition even where the old one ignores them. `PUT _mapping` marks the edition as amended, and the next redefinition is then built.

**Considered and dropped.** Building whenever any field came later than the index would rebuild every dynamic index for a change of search synonyms.

**Cost.** The build pauses for about half a second for each listing that brings fields. `Build.unmapped` is new at level 16. Below that, such a redefinition fails and gives the mappings to name.

**Limit.** An earlier release left no mark. An index that it amended is built by an empty body or by restating a field, but not by a change that only queries read.

**Test.** `RedefinitionIT.anObjectThatIsOpenedGainsTheFieldsOfStoredListings` and `restatingAnAddedFieldAppliesItToStoredListings`, and `EditionsTest`.
