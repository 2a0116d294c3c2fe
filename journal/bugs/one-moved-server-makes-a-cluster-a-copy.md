# One server on a new disk makes a whole cluster pass for a copy

Status: fixed
Kind: other

**Found by** a tester of the fix for [a copy that supplies a third cluster's restore](copy-supplies-a-third-clusters-restore.md), which caused it. No release has it.

**How it shows.** Three servers are stopped one after another. The last one's folder is moved by `cp -a`, and it starts before the others. The cluster turns green.
From then on, another cluster's restore of any earlier snapshot to `latest` gets a 409, which says that the log is a copy's.

**Cause.** A label's site is judged by the servers that answer when it begins, and one is enough. Every later label inherited that verdict.

**Fix.** The router that ships the log judges again, before a round, whenever there is a new label or a server has started. It asks the servers which labels they noted on the very disks that they have now.
Those labels are this cluster's own, so their sites' disks are the present ones. It stores that as an empty `.same` file, and readers take the two names for one. 0.3.0 ignores the file.

Our first try merged a copy with its original if it finished a snapshot that the original had begun, since its servers then noted the original's label. A note under a former label now stores no disk.

| Other options | Why not |
|---|---|
| Begin no label until every server has answered | A cluster that is put back from copies of two folders of three would have no log or snapshot until the third server was replaced. |
| Wait for a majority | Two moved servers of three would still pass for a copy. |
| Keep the site while any server is unheard | A copy that starts one server first would pass for its original. |

A cluster that is lost before any unmoved server returns still gets the 409. It has written just what a copy with those servers would have.

**Test.** `LogBesideACopyTest.aCopiedServerThatIsBackFirstDoesNotDecideTheSite`, with one, two and all three folders copied, and `aCopyThatFinishesItsOriginalsSnapshotStaysAnotherSite`.

**Cost.** One more request, and one more field in a note, at level 18. The router lists `branches/` once more after each new label or start of a server, and asks the servers only if the cluster's disks have more than one name.
Such a cluster's rounds each wait up to 1 s more while a server that has not yet answered is silent and counts as up.
