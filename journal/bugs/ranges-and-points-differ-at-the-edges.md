# Ranges and templated points differed from OpenSearch at their edges

Status: fixed
Kind: wrong answer

**Found by** a tester who compared answers with OpenSearch 3.5's.

**How it showed.** `within` up to 2147483647 missed an `integer_range` with an open end. `exists` found no range that had `"index": false`. A template that maps objects as `geo_point` passed over `[lon, lat]`, which became a `float`. None gave an error.

**Cause.** An open end is stored as a long's limit, whatever the type. `exists` went by whether a field is searchable. New fields were inferred from an array's elements.

**Fix.** A query on a range of ints takes the two limits for one. `exists` reads every range. An array is offered whole to the templates for objects, if one gives a type that reads arrays.

**Test.** `TypedSearchesTest.anOpenEndOfIntsIsTheLargestIntAndARangeExistsThoughItIsNotIndexed`, `DynamicTemplatesTest.aRuleForObjectsThatMakesPointsTakesAPairOfNumbers`.
