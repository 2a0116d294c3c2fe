# A machine with a router voted twice on the time

Status: fixed
Kind: lost data

**Found by** a tester of backups. One of three machines has a wrong clock, and runs a server and a router. At 10 minutes fast, a restore to `latest` gave the bare snapshot. At 30 s slow, a moment had a delete that was sent after it.

**Cause.** A router's [panel](moments-go-by-the-leaders-clocks.md) was itself and a server of each machine, its own included. Two sound clocks of four were no majority.

**Fix.** Only servers vote, one for each machine. It takes at least two to outvote a clock, so a starting router does not follow the first reply.

**Not chosen.** Leaving out the router's own machine. A router has no `--machine`, and nodes on one machine may have different addresses.

**Test.** `WrongClocksTest.aMachineWithARouterAndAServerVotesOnce`.

**Cost.** With five machines or more, one more small call a second from each router.
