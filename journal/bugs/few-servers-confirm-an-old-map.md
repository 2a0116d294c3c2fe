# A few servers could confirm a router's old map

Status: fixed
Kind: wrong answer

**Found by** a developer, in the code.

**How it showed.** One server of three confirmed a map in which the others were down.

**Cause.** Only the servers that the map itself takes to be running had to answer.

**Fix.** A change is acknowledged only once an in-sync member of every group has it. So the servers that answer must include all the holders and in-sync members of some group.
A joiner can enter that set without their hearing of it, but only after they have pledged it. So each names its pledged joiners in the roll call, and those must answer too. That takes feature level 16.

They must also include all but one holder of each group, as for restarted coordinators. That was the whole fix at first, but the one left out could go on alone and acknowledge a change.
Asking for every member would refuse all confirmations while one server and the coordinators are down.

**Test.** `CatchUpTest`: `norDoTwoThatAreCutOffWithTheRouterWhileTheThirdReturns`, `butNotWhileItMayHaveRejoined` and `norDoesOneWhoseMapTakesTheOthersToBeDown`.

**Cost.** Without the coordinators, what needs a confirmed map gets a 503 if two members of a group are down, if every group has a holder down, or if a server that is marked down is rejoining.
