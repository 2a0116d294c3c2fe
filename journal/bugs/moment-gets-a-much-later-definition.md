# A moment in an outage got the definitions of its end

Status: partly fixed
Kind: wrong answer

**Found by** a tester of backups. The repository took no round for 12 s. A moment in that time had a mapping from ten intervals later.

**Cause.** A round stored one definition, from its end.

**Fix.** The router notes the definitions at each interval, and stores a round as several where they changed. **What is left:** a router that takes over knows no earlier ones, so unshipped moments get those of the takeover. The map would have to date each change.

**Test.** `ShippedLogTest.aMomentBeforeATakeoverHasItsOwnAliases` is the known bug. The outage has no test in the project yet.

**Cost.** One confirmation of the map for each interval. No format changes.
