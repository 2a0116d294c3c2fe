# One bulk item made 63 indexes of one name

Status: fixed
Kind: other promise

**Found by** a reviewer of the design.

**How it showed.** The `_index` of an item was cut inside an emoji. Afterwards no index could be created, and it took 63 deletes to be rid of that one.

**Cause.** Half a surrogate pair travels as `?`, so the router never found the name that it had created, and created it again. The coordinators did not check that names differ.

**Fix.** Such names are refused. From feature level 16 the coordinators refuse a name in use. A delete takes every index of its name.

**Test.** `StoredDefinitionsIT.whatCouldNotBeReadBackIsRefused`.

**Wrong guesses.** Making `ByteWriter` throw was rejected: error messages quote cut text, and an exception on a loop ends the node.

**Cost.** None.
