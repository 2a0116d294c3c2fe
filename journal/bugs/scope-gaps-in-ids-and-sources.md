# A scoped user could block another's ids, and learn of hidden fields and listings

Status: fixed
Kind: wrong answer

**Found by** a tester who compared searches with those of an index that had nothing to hide, and read the write path.

| How it showed | Cause | Fix |
|---|---|---|
| With a `prefix` on `_id` in its filter, a user could still delete another's absent id with the highest external version. The owner got a 409 ever after. | A delete of an absent id has no listing for the filter to judge, yet leaves a version. | `Fence.admitsId` judges the id by the parts of the filter that read only ids. Storing no such delete was rejected, since feeds with external versions need it. |
| `"_source": ["pay.internal.r*"]` gave `{"pay": {}}` only where such a key existed, so a user could spell hidden keys. | Servers cut a source by the user's patterns before the router took the hidden fields out. | The hidden fields join the search's own exclusions. |
| A completion that takes a context from a hidden field was shown with its contexts. It and a `copy_to` target could be written. | Only the schema knew of the fields that are hidden because of others. | The fence takes its list from the schema. |
| On a router that had been paused, a get or an export's later page showed others' listings after an alias had been given its first filter. | A read looked at the newest fence only if the old map had one too. | Every read of a scoped user does, and each page of its export confirms the map. |
| With `pay.lte` or `place.lat` hidden, queries and scripts still read that part of the range or point. | The part is no field of the mapping, so its field stayed mapped. | A hidden part hides the field. |

**Tests.** `ScopedWritesTest.anIdThatTheFilterRulesOutIsRefusedWhetherOrNotItIsTaken`, `ScopedIndexesTest.aRouterWithAnOldMapKeepsToAnAliasesFirstFilter`, `HiddenFieldsTest.aHiddenPartOfAValueHidesItsField`, `ScopedReadsTest.noReadTellsOfOthersListingsOrHiddenFields` and `HiddenFieldsTest.whatHoldsAHiddenFieldsValuesIsInNoSourceAndCannotBeWritten` failed before.
