# `distance_type: plane` measures the arc

Status: open
Kind: other

**Found by** a comparison with OpenSearch.

**How it showed.** A sort by `_geo_distance` with `distance_type: plane` gives 4,604 km from 60°N 0°E to 60°N 90°E. On a plane it is 5,004 km. [The manual](../../docs/search.md) lists the difference.

**Cause.** The option is accepted, but every distance is measured as an arc.

**Test.** `OpenBugsOfTheApiTest.aPlaneDistanceIsMeasuredOnAPlane`, a `@KnownBug`.
