# `load` let a postcode be read as a geohash

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** `10115` in a `geo_point` field became a place near the South Pole, with no note.

**Cause.** Any text in the geohash alphabet is a point to the cluster, and `load` passed it on.

**Fix.** Such a row is reported, unless most of the field's values are geohashes of four or more characters with a letter. Hits and exports are stored as they are.

**Test.** `TwoReadingsTest.aPostcodeOrATownIsNotTakenForAGeohash` and `digitsAreAGeohashOnlyAmongGeohashes` failed without it.

**Cost.** A few geohashes among other spellings must be written `{"geohash": ...}`.
