# A few servers could confirm a router's old map

Status: partly fixed
Kind: wrong answer

**Found by** a developer, in the code.

**How it showed.** One server of three confirmed a map in which the others were down.

**Cause.** Only the servers that the map itself takes to be running had to answer.

**Fix.** They must also include all but one holder of each group, as for restarted coordinators. Such servers can still be cut off together with the router while others acknowledge a change.

**Test.** `CatchUpTest.norDoesOneWhoseMapTakesTheOthersToBeDown`. The test after it is the `@KnownBug` for what is left.

**Cost.** With the coordinators and two members of a group down, what needs a confirmed map gets a 503.
