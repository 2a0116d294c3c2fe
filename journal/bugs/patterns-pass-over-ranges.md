# A pattern of field names passes over range fields

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** `salary.\*:>45000` finds nothing in an `integer_range` that its whole name finds, with no error. So a delete by the negated query deletes that listing. Searches of all fields leave ranges out too.

**Suspected cause.** `FieldList.resolve` drops every type that `needsItsOwnQuery()`, which includes ranges.

**To try.** Keep ranges there. `MappingParser.leaf` uses the same method to mean that a type has no doc values, so the two meanings must part.

**Test.** `TypedSearchesTest.aPatternOfNamesTakesInRangeFields` is expected to fail.
