# In the upgrade, a point in dotted keys was acknowledged and not found

Status: fixed
Kind: wrong answer

**Found by** a tester of upgrades.

**How it showed.** At feature level 17, an upgraded router took `{"loc.lat": 50, "loc.lon": 8}`, which 0.3.0 refuses. A search by distance found 0 of 60 such listings in one run, and 19 in another.

**Cause.** Servers of 0.3.0 make a value of each dotted key by itself, and leave out what does not fit.

**Fix.** Below level 18 a router refuses a point that is given in parts, with a 400, as 0.3.0 does. The first fix also refused completions and fields with `ignore_malformed`. The same tester showed that 0.3.0 takes those, so a running feed would have got 400s.

**Test.** `WritingInAnUpgradeTest.soDoesAPointInDottedKeysButNothingThatTheReleaseBeforeTakes`.

**Cost.** A router parses each listing twice until the level has risen.

**Other values** in dotted keys are still taken, since 0.3.0 takes them and has stored them. A server reads them as its own release does, so each of 0.3.0 keeps that release's fault until it is upgraded.
