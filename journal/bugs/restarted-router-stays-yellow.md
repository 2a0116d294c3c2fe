# A restarted router stayed yellow for good

Status: fixed
Kind: other

**Found by** a tester of upgrades.

**How it showed.** With a large index whose `max_result_window` was 50, health said "This router has just started" after 90 s.

**Cause.** The rehearsal asked for 100 hits, and retried the 400 without end.

**Fix.** It keeps within the window. Whatever the error, its search for an index holds up green for at most 20 s, or until clients come.

**Cost.** If servers take longer than that to answer, the router rehearses later, on a green cluster.

**Test.** `OperatorSignalsIT.aRouterRehearsesOnAnIndexWithASmallResultWindow`.
