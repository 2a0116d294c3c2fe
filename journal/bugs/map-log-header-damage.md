# One bad bit in the header of map.log kept a coordinator from starting

Status: fixed
Kind: crash or hang

**Found by** a tester of storage.

**How it showed.** The coordinator exited at every start, saying that the file had format 260.

**Cause.** The header had no checksum, so damage looked like a later release.

**Fix.** From format 5 it has one, and a file that fails it counts as empty.

**Test.** `LogStoreTest` damages every byte from the first, where it began at the ninth. Its file of a later format now has a sound checksum. The case failed on d0e3946.

**Cost.** Four bytes.
