# One bulk with new fields ran every server out of memory

Status: fixed
Kind: crash or hang

**Found by** a reviewer of the design.

**How it showed.** An index had 900 filtered aliases, and a bulk brought 300 new fields.

**Cause.** Nodes kept every recent version of the definition, by time alone, and each with a parsed tree of its aliases.

**Fix.** `MapFeed` and `MapHistory` are bounded by the length of the definitions. A schema keeps its aliases as text until they are read, which servers never do.

**Test.** `StoredDefinitionsTest.aliasesTakeNoMoreThanTheirTextUntilTheyAreRead` and `LargeDefinitionsTest.aNodeKeepsOnlySoMuchOfEarlierMaps`.

**Cost.** If more than 16 million characters of definitions are replaced within 5 s, a server refuses a search that names one of the oldest maps as out of date.
