# New servers passed for old disks once one had restarted

Status: fixed
Kind: other promise

**Found by** a tester of backups. While the repository was out, drains replaced every server, and one new server restarted. The moments of the outage were refused for good.

**Cause.** No new server knew of the [branch's](../log-timelines.md) newest file. That is excused if all began empty after it, but a server knew that of its present run only.

**Fix.** The record store keeps the time of the last empty start, from feature level 16 on.

**Test.** In `LogAfterNewServersTest`: `anOutageLosesNoMomentThoughEveryServerIsReplacedAndOneRestarts` and `aRestartAfterTheLossOfEveryServerDropsNoShippedWrite`.

**Cost.** One synced row when a server starts empty.
