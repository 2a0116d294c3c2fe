# A router's failover had a quiet index shipped again, and its moments refused

Status: fixed
Kind: other promise

**Found by** a tester of the operator's tools. Two indexes were logged, and one took no writes. When another router took the log over, that whole index was shipped again, and the moments of the takeover were refused for good.

**Cause.** [An earlier fix](log-skips-writes-after-old-disks.md) took an entry at the shipped mark that was younger than the last round for a return to old disks. A write to any other index is such an entry.

**Fix.** That test is gone. The servers' [notes of each round](../log-timelines.md) show a return instead.

**Test.** `LogBeginningsTest.aQuietIndexLosesNoMomentWhenAnotherRouterTakesOver`.

**Cost.** That [of branches](../log-timelines.md#cost).
