# Searches with large scripts, sent one after another, ran servers out of heap

Status: fixed
Kind: crash or hang

**Found by** a tester.

**How it showed.** One client sent searches whose scripts had 250 KB of nested lists as parameters. Servers with the default heap exited.

**Cause.** A server kept the last 32 scripts ready, whatever their size, and such parameters take 12 MB as a tree. A search's own scripts were not counted either, and one that had lost its place was made again for each segment. Each segment's run also kept the texts of its last listing.

**Fix.** Ready scripts share a 32nd of the heap, by their sizes. A search makes each ready once, and is charged for it. A run that has made long texts forgets them.

**Test.** `LargeIndexTest.scriptsKeepLittleBetweenSearchesAndSegments`.

**Cost.** A search reads through its scripts' parameters once more, to weigh them.
