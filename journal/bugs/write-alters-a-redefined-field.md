# A write during a redefinition altered the new field

Status: fixed
Kind: other promise

**Found by** a tester of the search index.

**How it showed.** A new `geo_point` gained a `keyword` sub-field, and then refused objects.

**Cause.** What the old edition inferred from a listing was copied into the next, like a mapping that a user had stated.

**Fix.** An inferred field reaches the next edition only where that edition's own rules would have added it. So a new `dynamic: false` or `date_detection: false` holds during the build too.

**Test.** `EditionsTest.aWriteDuringTheBuildDoesNotAlterWhatWasAskedFor`, `aFieldFoundDuringTheBuildFollowsTheNextEditionsDateDetection`.

**Cost.** None.
