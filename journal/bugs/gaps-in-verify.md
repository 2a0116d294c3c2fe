# `verify` took any 404 for success, and never sent some kinds of request

Status: fixed
Kind: test

A review of the tests found that `verify` recorded no admin calls, took a 404 from an alias switch or a deletion as done, and sent no noop update, nested field or redefinition. Bugs had hidden behind each.

- Every request that changes an index, an alias or the cluster is in the history. A 404 is a violation unless an earlier try of the same request may have been carried out. `CheckerTest` has that rule.
- A client updates listings to the values that they should have, also straight after a failed write, and reads them later.
- Listings have a nested field, which searches filter on. At the end the reported counts must agree with the real indexes.
- The fault `redefine` changes the analyzer and changes it back, half of the time with a crash.

The new clients were run against the fixed system only, so it is not shown that they catch those bugs. `verify` still does not catch a `Fence` that skips an extended lease.
