# A scoped user's script could be made to read a hidden field on its leader

Status: fixed
Kind: wrong answer

**Found by** a review of [scoped counters](../features-on-real-adverts.md#scoped-counters). No release had it.

**How it showed.** Only in a unit test, which declares the hidden field's hash outright. No colliding name was searched for.

**Cause.** The router checked by name which fields the script touched in its own run. On a later version a script can take another branch, and the leader checked that run only against the hashes of those names.
They are XXH3 without a key, which does not resist a chosen collision. A user with hidden fields and no filter may map new fields. So it could name a counter for the hash of a hidden number, and have the leader copy that number into it.

**Fix.** For a scoped write, the leader makes the router's own check, by name: `Rerun.covers`. The names were in the message already.

**Test.** `RerunTest.itReadsNoOtherThoughThatSeemsDeclared` failed before.
