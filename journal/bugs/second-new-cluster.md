# Two clusters made from the same settings took each other's disks

Status: fixed
Kind: lost data

**Found by** a tester of the operator's procedures, as the cases `second-new-cluster` and `leftover-folder-joins`.

**How it showed.** `--new-cluster` was run again on unmounted volumes. When the real folders came back one by one, the empty cluster overwrote them. A folder left from a trial joined the real cluster, which then stayed yellow.

**Cause.** The only identity was the id in `cluster.json`, which both foundings shared.

**Fix.** The first leader draws a founding before it lays the groups out. A server [takes no map](old-map-erases-index.md) of another founding, and a coordinator neither joins nor elects beside a store of one. Both wait, and say why.
The founding has an entry of its own, ahead of the layout. In one entry, a leader that crashed before the commit would have refused the others for ever.

**Test.** `OtherFoundingTest.aServerOfAnotherFoundingNeitherJoinsNorTakesOver` and `storesOfTheFirstFoundingOutlastARollingReturnToThem`. Both cases failed on d0e3946.

**Cost.** One more version of the map at the first start. All clusters that earlier releases founded have the founding 0, so two of those are not told apart.
