# Redefinitions with a large `_meta` ended a small router

Status: fixed
Kind: crash

**Found by** the first run of `EndpointLimitsIT`.

**How it showed.** A router with 256 MiB ran out of memory at `_redefine`, with 240,000 empty objects in the mappings' `_meta`.

**Cause.** From reading: that tree takes about 12 MiB, and each change copies a definition several times. Outside searches and writes, a body's tree was not charged at all.

**Fix.** A schema keeps `_meta` as text. Every other body that becomes a tree is charged 48 bytes a token before it is parsed.

**Test.** `EndpointLimitsIT`, the case `redefine`, which failed before.

**Cost.** Several such requests at once can get a 429. A redefinition that changes only `_meta` now builds no index.
