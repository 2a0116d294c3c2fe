# An alias that two forks had moved named both indexes

Status: fixed
Kind: wrong answer

**Found by** a tester of the merging of forked maps.

**How it showed.** One side moved `jobs` to `jobs-b`, and the other to `jobs-c`. After the merge both were its write index, and a search gave 20 hits for 10 ids.

**Cause.** Aliases were joined index by index, so the two additions never met.

**Fix.** After that join, `ForkedAliases` looks at each alias as a whole. One that is as neither side had it is set to what the map with the higher version has. An index that was only created into an alias of several stays in it, so each side's new daily index is still searched.

**Considered and dropped.** One date for each alias: forks count the same versions, so their dates often tie.

**Cost.** Where each side added an existing index to one alias, only one addition is kept, as the manual says.

From feature level 17, [forks are never merged](../forked-maps.md), and that code is part of `Level16Merge`.

**Test.** `Level16MergeTest`.
