# A range facet put listings in the wrong bucket

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** A long past 2^53 that equalled a bound was counted below it. On a date in `epoch_second`, a numeric bound put all listings in the first bucket. The same case showed that `filter_path` ignored an escaped dot.

**Cause.** The bound was rounded to a double, and the values were not. And `range` read a JSON number by the field's format, which OpenSearch does only for `date_range`.

**Fix.** Values are compared as doubles, and `range` reads a number as milliseconds. `filter_path` takes `\.` for a dot in a name.

**Test.** `RangeFacetBoundsTest` and `FilterPathTest` failed without it.

**Cost.** A client that gave `range` numeric bounds in a date's own format must quote them, or use `date_range`.
