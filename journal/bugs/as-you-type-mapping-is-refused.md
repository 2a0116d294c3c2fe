# OpenSearch's own mapping of a `search_as_you_type` field is refused

Status: open
Kind: other promise

**Found by** a tester.

**How it shows.** OpenSearch 3.5 always shows such a field with `"doc_values": false`. An index that is created from that mapping gets a 400 for the option, which its user never set.

**Suspected cause.** `MappingParser.leaf` reads `doc_values` only for types that have them.

**To try.** Allow the value `false` for this type.

**Test.** `TypedSearchesTest.aFieldForTypeAheadMayStateThatItHasNoDocValues` is expected to fail.
