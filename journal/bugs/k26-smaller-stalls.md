# Smaller stalls

Status: fixed
Kind: other

**Found by** reading the manual's limits.

| Stall | Result |
|---|---|
| Slow indexes take all the analysis threads | Twelve indexes each deleted four slow listings. In one run, all 133 edits of another index succeeded, within 0.4 s. |
| A joiner stays out during a load | In a tester's run it was back in 37 s, under four bulk clients. |
| A restore passes the limit on analyzers | A tester's run met no failure. |
| A round of splits waits for a group that is down | In the simulator, new servers got no sound group meanwhile, though they did if no round had begun. |
| [A command waits 60 s on a frozen router](frozen-router-in-url.md) | That is the timeout of the one request that the router holds. It is unchanged. |

**Cause.** Only the round of splits showed a fault. A group that was due to split went to no new server until it had, even if its turn could not come.

**Fix.** A group waits for its split only if it and all the groups before it take writes. The round itself still waits, since linear hashing splits in order.

**Test.** `SplitsTest.aNewServerGetsGroupsWhileARoundWaitsForOneThatIsDown` failed without it.
On real processes, eight new servers got their even share of listings while a round waited for three dead ones. The round ended when those returned.

**Cost.** Groups that are handed over meanwhile go whole, so their servers get fewer partners.
