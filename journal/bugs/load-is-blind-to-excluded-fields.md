# load replaced listings that differed only in a field of _source.excludes

Status: fixed
Kind: lost data

**Found by** a tester, on real processes.

**How it showed.** A second load with no option erased vectors that updates had added. `--same-feed` replaced the wrong one of two listings with the same id. And a file with an excluded field could not be loaded twice.

**Cause.** `load` compares rows with `_mget`, which leaves out the excluded fields.

**Fix.** It asks with `excluded=true`, which shows them, as `fields` and an export already do. A scoped user's hidden fields stay hidden, and its writes keep them. With a router that lacks the parameter, `load` stops if the index excludes any field.

**Test.** `FeedsIT.rowsAreComparedInTheFieldsThatTheMappingExcludesToo`.

**Cost.** The comparison reads the excluded fields too.
