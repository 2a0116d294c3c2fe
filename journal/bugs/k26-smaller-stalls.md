# Smaller stalls

Status: open
Kind: other

**Found by** reading the manual's limits.

| Stall | Result |
|---|---|
| Slow indexes take all the analysis threads | Twelve indexes each deleted four slow listings. In one run, all 133 edits of another index succeeded, within 0.4 s. |
| A joiner stays out during a load | In a tester's run it was back in 37 s, under four bulk clients. |
| A restore passes the limit on analyzers | A tester's run met no failure. |
| A round of splits waits for a group that is down | In the simulator, new servers get no sound group meanwhile, though they do if no round has begun. `SplitsTest` has the `@KnownBug`. |
| [A command waits 60 s on a frozen router](frozen-router-in-url.md) | Not tried |

**Fix.** Nothing was changed.
