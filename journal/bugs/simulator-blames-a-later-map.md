# The simulator called a right total wrong

Status: fixed
Kind: test

**Found by** a run of 1,500 new seeds, of which one failed.

**How it showed.** Seed 3031035: "a search at map 51 did not count each share once". The total was exactly that of map 52, which had one more share.

**Cause.** A search is answered as of the map that it names or a later one, since a frame takes the newest of its searches' maps. The check knew only the first.

**Fix.** The total must be that of one whole map, which this search or a later one through its router has named.

**Test.** That seed, which passes.

**Cost.** None.
