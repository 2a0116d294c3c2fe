# A reindex followed its destination alias after it had started

Status: fixed
Kind: lost data

**Found by** a tester of the clients, from the code.

**How it showed.** A reindex task waited for a frozen server, and its destination alias was moved meanwhile. The whole copy went to the alias's new index, where it could replace listings.

**Cause.** The destination was resolved at the first write.

**Fix.** It is resolved with the sources, before the task is given out. Only a destination that does not exist yet waits for the first write.

**Test.** `FrozenServersIT.aReindexThatWaitsStaysWithItsDestinationWhenTheAliasMoves` failed without it.

**Cost.** A destination that is deleted before the first write ends the reindex, as it does later, and is not created again.
