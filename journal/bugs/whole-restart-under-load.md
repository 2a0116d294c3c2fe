# After a whole restart under load, most searches fail for a minute

Status: open
Kind: other promise

**Found by** `bench --event restart`.

**How it shows.** At half their peak, twelve servers failed 72% of searches in the 100 s around a restart, and a write took 43 s. No answer was wrong.

**Cause.** Each server unpacks its bases and compares every listing with its index, while Java compiles and clients want the same cores.

**What is fixed.** Groups take writes before their indexes are ready. A router gathers no queue of searches while no server answers, and an unfinished fold no longer slows the comparison. [The measurements](../restarting.md#once-writes-no-longer-waited-for-the-index) show some gain on starved cores, and the aim is still missed there.

**What is left.** A start that need not read every listing, and compiled code that outlasts a restart.

**Test.** `IndexRestartTest.aStartAfterACleanStopReadsNoGroupWhole` is expected to fail. `AdmissionTest.whileNoServerAnswersItHoldsOnlyAPoolAndThenAsManyAsBefore` holds the router's part.

**Cost.** While no server answers, searches past the 256th get a 429 in place of a 503.
