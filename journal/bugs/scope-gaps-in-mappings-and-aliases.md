# A scoped user could read hidden fields' names, and take its alias's name

Status: fixed
Kind: wrong answer

**Found by** a tester who read the code for scopes.

| How it showed | Cause | Fix |
|---|---|---|
| `_mapping` named hidden fields in `_meta`, and also in `dynamic_templates` and `_source` while none was mapped. | Two of them were left out only if some mapped field was. | All three are left out for any user with hidden fields. |
| While its alias was missing, a user's write made an index of that name. It had no filter, and the alias could not be put back. | A scope does not say which of its names are aliases. | Only a wildcard lets a user create an index. |
| The audit line for a refused write or item had no `from` and no `request`. | It was logged where the error was explained, which knows no request. | The request carries its `Audit`. |
| After its alias had moved, a user's scroll or export said that the index was deleted. | To that user the two look the same. | The 404 names both causes. Telling them apart would show whether an index outside the scope exists. |
| A get or a search through an alias that moved twice meanwhile got a 404. | Only a deleted index earned a third try. | So does one that the user no longer sees. |

**Tests.** `ScopedUsersIT`, `HiddenFieldsTest.aMappingNamesNoHiddenFieldEvenIfNoneIsMappedYet`, `ScopedIndexesTest.aUserMakesNoIndexInPlaceOfItsAlias`, `ScopedIndexesTest.aReadThatMeetsMovesOfItsAliasFindsItsListing` and `ScopedIndexesTest.anAliasThatMovesEndsAScrollAndSaysWhy` failed before.
