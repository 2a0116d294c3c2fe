# A write followed an index, and not the name that its client gave

Status: fixed
Kind: lost data

**Found by** testers of the clients and of indexes.

**How it showed.** After a switch, a listing with a new field was acknowledged in the old index (alias-new-field-write-lost). A bulk of two names created
the alias's deleted index again, and was acknowledged there (bulk-recreates-removed-index).

**Cause.** `Writer` resolved an alias once. It then fetched that index's newest mapping by id, which got the write past the leader's check, or
went on under the index's own name, which a write may create.

**Fix.** A job keeps its client's name. Every mapping version that it carries comes from a catalog in which that name means that index, and on any
change all open jobs are resolved and grouped again. Leaders are asked for the newest mapping until the map is known to be current, where it used to be for one
pass. A reindex checks again, at its first write, that its destination is none of its sources.

**Test.** `MovedAliasTest`.

**Cost.** None. A bulk of several names is spared a call to the coordinators.
