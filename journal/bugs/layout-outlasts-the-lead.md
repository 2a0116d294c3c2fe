# 2,000 simulated servers were never laid out

Status: fixed
Kind: crash or hang

**Found by** the scale simulator, once it charged for instructions from the start.

**How it showed.** All 2,016 servers registered, and two minutes later there were still no groups.

**Cause.** Each of 24,000 members was chosen by reading every server. That held the leading coordinator's loop for longer than its lead lasts, which is a second, and its successor began again.
On a real core the choice took 0.97 s, so a slower machine might have done the same.

**Fix.** The scan stops at the first server that has as few groups as any in the zones that it may choose from. The choices are the same, and take 0.18 s.
Registrations before the layout are also spaced by 0.15 ms for each server, so founding takes 51 versions of the map and not 231. In the simulator the groups now exist after 6.8 s.

Applying the layout can still cost a slow leader its lead once. The layout is committed by then.

**Test.** None in CI, since it needs 2,000 servers. `bin/scale-sim --servers 2000 --listings 0` fails without the fix.
