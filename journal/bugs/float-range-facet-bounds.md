# A range facet on a float can differ from OpenSearch's at its bounds

Status: not a bug
Kind: wrong answer

**Found by** a tester of the clients. With `"to": 2.3`, OpenSearch 3.5.0 counted the float 2.3, and Evenkeel did not.

**Why it stays.** OpenSearch disagrees with itself. On one listing, its facet counted the value under an `ids` query and left it out under `match_all`, as its `range` query does.
Evenkeel always rounds the bounds to floats, so a facet's count is what the same range finds as a filter. The manual lists the difference.
