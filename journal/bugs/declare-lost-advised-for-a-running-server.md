# Health advised `declare-lost` for a server that was running

Status: fixed
Kind: wrong answer

**How it showed.** A server that had started again, and could not yet register, was still marked down. Health said to start it, or to declare it lost.

**Cause.** The router asks the servers that are marked down whether they run. Only one that could not open its record store answered. Those past the first 64 were not asked, and counted as stopped.

**Fix.** Every running server answers. Health gives that advice only for servers that it has asked in vain.

**Test.** `MarkedDownIT`.
