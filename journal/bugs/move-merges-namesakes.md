# The move from OpenSearch dropped listings that shared an id

Status: fixed
Kind: lost data

**Found by** a tester of clients.

**How it showed.** Three hits had one `_id`, under three routings or in three indexes of an alias. `load` stored one, counted two as not newer, and exited with 0.

**Cause.** It ignored `_index` and `_routing`. It also read only the first object of a `--definition`, so the several definitions of an alias passed for one.

**Fix.** A hit whose id came earlier with another index or routing is reported, and makes the exit code 1. A definition must be one object.

**Considered and dropped.** Storing the others as `1~2` would keep them under ids that the application never edits or deletes.

**Cost.** Up to 50 bytes of memory a hit, only in a file that mixes indexes or routings.

**Limit.** Two files that are loaded into one index are not compared.

**Test.** `FeedsIT.aHitIsReportedIfAnotherListingHasTakenItsId` and `aDefinitionThatGoesOnToAnotherIndexIsRefused`.
