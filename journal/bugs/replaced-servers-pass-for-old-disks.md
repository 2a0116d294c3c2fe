# New servers passed for old disks once one had restarted

Status: fixed
Kind: other promise

**Found by** a tester of backups. While the repository was out, drains replaced every server, and one new server restarted. The moments of the outage were refused for good.

**Cause.** No new server knew of the [branch's](../log-timelines.md) newest file. That is excused if all began empty after it, but a server knew that of its present run only.

**Fix.** The coordinators note each file too, and outlast the servers. At first the record store kept the time of the last empty start, which was only a guess.

**Test.** In `LogAfterNewServersTest`: `anOutageLosesNoMomentThoughEveryServerIsReplacedAndOneRestarts` and `aRestartAfterTheLossOfEveryServerDropsNoShippedWrite`.

**Cost.** That [of branches](../log-timelines.md#cost).
