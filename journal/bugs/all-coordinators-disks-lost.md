# A cluster could not be recovered after every coordinator's disk was lost

Status: fixed
Kind: lost data

**Found by** the manual, which admitted it.

**How it showed.** Once the servers had restarted too, they kept their data and waited for ever.

**Cause.** Only the coordinators stored the map.

**Fix.** [Servers store it too](old-map-erases-index.md). When every coordinator runs on an empty folder and each is declared lost, they start a Raft group that takes no command until a server has offered its map.
Other servers' maps are merged as they arrive, above every version in their logs.
Using `--new-cluster` for this was rejected: a folder left from a trial would take over a cluster that is being founded.

**Test.** `LostMapTest.withEveryStoreLostTheMapComesFromTheServersDisksOnTheOperatorsWord`.

**Cost.** A drain or a `declare-lost` that no server had stored must be given again.
