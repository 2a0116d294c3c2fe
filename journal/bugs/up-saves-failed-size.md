# An `up` that failed with a mistyped size left a cluster that could not start

Status: fixed
Kind: other

**Found by** a tester of the operator's procedures. That `up` wrote a second cluster's files into a folder that `start` had made was read in the code.

**How it showed.** After `up --servers 33` met a taken port, plain `up` failed the same way and `--servers 3` was refused.

**Cause.** The size was saved before any check.

**Fix.** The new ports are checked first, and nodes that never started can be taken away again. `up` refuses a folder that has nodes' data and no `local.json`.

**Test.** `LocalClusterTest`. The case failed on d0e3946.

**Cost.** None.
