# A large definition could not be restored or redefined

Status: fixed
Kind: other promise

**Found by** a tester of the operator's tools.

**How it showed.** An index with 800 filtered aliases and 1,030,000 characters was snapshotted, and its restore got a 400 for having over 1,048,576. So did a `_redefine` of one with 608,000.

**Cause.** The limit was put on the stored text, which also has a restore's note, or a whole second edition.

**Fix.** Routers hold each edition's settings, mappings and aliases to the limit, and a restore to none. From feature level 18 the coordinators allow the stored text three times as much.

**Test.** `RestoresAtLimitsTest`.

**Cost.** One definition can take 3 Mi characters of the map while it is redefined. The limit for all indexes is unchanged, and still counts both editions and the notes.
