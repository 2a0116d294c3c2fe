# Two definitions with many stop filters ended every server, at every start

Status: fixed
Kind: crash or hang

**Found by** a tester of the limits.

**How it showed.** 800 analyzers that each named a filter with `_spanish_` 50 times were accepted, and took over 250 MB of each server's heap.

**Cause.** A part counted only the characters of its settings, but each use copies a named list's 300 words. Language analyzers and compiled patterns were as far undercounted.

**Fix.** The words of a named list, the signs of a pattern and each part itself count towards a definition's 32 MiB.

**Test.** `SchemaHeapTest.partsThatAreShortToWriteCountAsWhatTheyTake`.

**Cost.** A new definition can use a named list about 3,000 times. Stored ones open as before, and are kept on the heap only if they fit.
