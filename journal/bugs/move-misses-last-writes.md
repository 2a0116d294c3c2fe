# A move from OpenSearch missed the last writes

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** With `refresh_interval: 30s`, the moved index had an old version and a deleted listing, and lacked a new one. The counts agreed.

**Cause.** A scroll sees only what was refreshed, and no step refreshed.

**Fix.** The dump begins with a refresh, and stops if a shard fails it.

**Test.** `RestoreIT.theStepsForMovingChangeNothingAndBringBackNothing` runs the manual's steps with no refresh of its own. Against Evenkeel it misses the fault if the writes become searchable first.

**Cost.** None.
