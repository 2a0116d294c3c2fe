# OpenSearch's own mapping of a `search_as_you_type` field is refused

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** OpenSearch 3.5 always shows such a field with `"doc_values": false`. An index that is created from that mapping gets a 400 for the option, which its user never set.

**Cause.** `MappingParser.leaf` reads `doc_values` only for types that have them.

**Fix.** The type allows the value `false`.

**Test.** `TypedSearchesTest.aFieldForTypeAheadMayStateThatItHasNoDocValues`.
