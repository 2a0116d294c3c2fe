# A slow redefinition stopped new indexes from answering, while green

Status: fixed
Kind: crash or hang

Found by a tester of crashes. A `_redefine` with `\S+@\S+` met an inline picture of 1 MB and was cancelled. An index that was made afterwards took writes, but no
search of it was whole, and health was green.

## Cause

The pattern never ended ([unbounded-analysis](unbounded-analysis.md)). One thread both waited for old indexers to stop and started new ones. Health knew only the map, which does
not say whether a server in sync has indexed its listings.

## Fix

- An indexer's start waits only for the deletion of its own folder.
- Health asks the servers which copies they cannot search, and is red if no server can search some group of an index. A new index has 2 s, for which searches wait.
- The same mistake elsewhere: writes of every index waited for an edition that was being built, however far behind it was. They wait for at most 3 s, and then the switch does.

## Tests

`EditionsOnAServerTest`: `aNewIndexStartsWhileACancelledEditionHasYetToStop`, `anEditionThatIsBuiltFarBehindHoldsUpNoWriteAndIsNotSwitchedTo` and
`anIndexIsPartialWhileNoServerThatAnswersHasIndexedSomeGroup`.

## Cost

Each health request asks the servers one more question. Under writes that the new edition cannot keep up with, a redefinition waits for a lull.
