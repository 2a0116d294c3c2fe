# A moment got later definitions than its own

Status: fixed
Kind: wrong answer

**Found by** a tester of backups. The repository took no round for 12 s. A moment in that time had a mapping from ten intervals later. Even with no fault, it could be one interval later.

**Cause.** A round stored one definition, from its end.

**Fix.** Each server remembers the definitions that have ended, and when it first heard so. After a change, the router asks them all, takes the earliest time, and stores the round as several. A first fix had the router note the definitions at each interval, which was coarse, and died with the router. A tester of that fix also got an undone change at an earlier moment (`undone-change-reaches-earlier-moments`), and a deleted index without its last field (`deleted-index-gets-an-earlier-mapping`). The map was not chosen, since it would have to keep every unshipped definition. The servers now keep a [timeline](../timeline.md) on disk.

**Test.** `ShippedLogTest`: `aMomentBeforeATakeoverHasItsOwnAliases` and the two after it.

**Cost.** One call to every server in an interval in which an index changed. It takes feature level 16.
