# A pattern of field names passes over range fields

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** `salary.\*:>45000` finds nothing in an `integer_range` that its whole name finds, with no error. So a delete by the negated query deletes that listing. Searches of all fields leave ranges out too.

**Cause.** `FieldList.resolve` drops every type that `needsItsOwnQuery()`, which includes ranges.

**Fix.** A pattern takes ranges in. That method also stood for having no doc values, which is now `isCompound`.

**Test.** `TypedSearchesTest.aPatternOfNamesTakesInRangeFields`.
