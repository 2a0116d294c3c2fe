# A node that restarted among those of the next release would never have joined

Status: fixed
Kind: crash or hang

**Found by** reading the code. It takes three feature levels to show, so no cluster has met it.

**How it would show.** Halfway through an upgrade, a router that restarts on the old release gets no answer from any upgraded node.

**Cause.** A node that has just started speaks its oldest level, until a reply raises it. The next release no longer reads that level, and dropped such frames without a reply.

**Fix.** A node answers such a frame with an empty one, which carries the cluster's level.

**Test.** `FeatureLevelTest.aNodeThatRestartsAmongThoseOfTheNextReleaseIsToldTheLevel`.
