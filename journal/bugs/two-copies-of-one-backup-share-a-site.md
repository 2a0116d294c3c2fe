# Two copies of one backup share a site, so a third cluster restores the wrong one's data

Status: fixed
Kind: wrong answer

**Found by** a tester of the fix for [a copy that supplies a third cluster's restore](copy-supplies-a-third-clusters-restore.md).

**How it shows.** Production is moved by way of a file-by-file backup, and takes a snapshot. While it cannot ship, staging starts from the same backup, with the same names and repository.
A third cluster restores that snapshot to `latest`. It gets a 200 and staging's 107 listings, where production had 200.

**Cause.** New disks were named after the last label that the servers had noted before they were copied. Every copy of one backup has the same.

**Fix.** They are named after the label that is being begun, which is random. Two routers that each begin a label on one copy then give its disks two names, so those are [merged](one-moved-server-makes-a-cluster-a-copy.md) before the next round.

**Test.** In `LogBesideACopyTest`: `twoCopiesOfOneBackupAreTwoSites` and `twoRoutersThatBeginLabelsOnOneCopyGiveItOneSite`.

**Cost.** A cluster that is put back twice from one backup has a new site each time. A third cluster needs `include_given_up` to restore across either.
