# `distance_type: plane` measured the arc

Status: fixed
Kind: wrong answer

**Found by** a comparison with OpenSearch.

**How it showed.** A sort with `distance_type: plane` gave 4,605 km from 60°N 0°E to 60°N 90°E. On a plane it is 5,004 km.

**Cause.** The option was accepted, but every distance was measured as an arc.

**Fix.** Sorts and the `geo_distance` facet measure on a plane from feature level 16. A plane's distance is never less than the arc's, so the circles that narrow them still hold. As in OpenSearch, a radius and a plain ascending sort in metres keep the arc.

**Test.** `PlaneDistancesTest`.

**Cost.** A sort on a plane counts as a costly search.
