# The high-level client threw on an applied write

Status: fixed
Kind: other promise

**Found by** a tester of clients.

**How it showed.** A write whose refresh named a late server gave a `NullPointerException` in Spring Data.

**Cause.** Its failures had a search's shape. That client reads `_index`, `_shard`, `_node`, `status` and `primary`.

**Fix.** A write's failures have both sets of names.

**Test.** `ShardsTest`.

**Cost.** None.
