# A mended link delivered `declare-lost` to the coordinators that it was about

Status: fixed
Kind: crash or hang

**Found by** the first test that takes writes on both sides of a real cut.

**How it showed.** Two running coordinators were declared lost behind a partition. When the links were mended, they got the declarations too, and their leader removed the other. Their side had no leader from then on, so the operator could not keep it.

**Cause.** The router sent the declaration to every coordinator, and a cut link holds what it is given.

**Fix.** It tells only those that have just answered. A link that is cut between that answer and the declaration can still hold it.

**Test.** `ForkBehindACutIT`, which also finds every write of either side in the cluster or set aside.

**Cost.** One more round trip for the command.
