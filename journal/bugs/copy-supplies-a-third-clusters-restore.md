# A copy of a cluster that shares its repository can supply a third cluster's restore

Status: partly fixed
Kind: wrong answer

**Found by** a review of the manual and the journal.

**How it shows.** A copy is started from a cluster's disks, with the same repository. A third cluster restores to a moment at which both ran. If the original has shipped nothing for 90 s, because it is cut off from the repository or never returns, the restore gives the copy's history with a 200.

**Cause.** In the repository, a copy looks the same as a restart until the original ships again. So the restore [waits for 90 s](../log-timelines.md), and then takes the copy for the original.

**Fix.** Each label now has an empty file that names its *site*: two things that a restart keeps, and a copy usually does not.

| Part | A copy differs if | How it is known |
|---|---|---|
| A hash of the coordinators' addresses | It has others | From `cluster.json` |
| The disks | It was made file by file, as by `cp -a`, `rsync` or `tar` | No program can set a file's birth time. A server stores that of RocksDB's `IDENTITY` with its notes of a label. If every server that has noted the last label did so under another birth time, the next label has new disks, which are [named after it](two-copies-of-one-backup-share-a-site.md). Otherwise it inherits them. Names that prove to be of one cluster are [merged](one-moved-server-makes-a-cluster-a-copy.md). |

Another cluster's replay that would pass to another site gets a 409, which says how it differs. The existing `include_given_up` says that the copy took the cluster's place. 0.3.0 ignores the file.

**What is left.** A copy that keeps the coordinators' names still has its original's site in these cases. The list comes from reading the code. Our first one had only images, and missed [two copies of one backup](two-copies-of-one-backup-share-a-site.md).

| The copy has | It looks like |
|---|---|
| An image of some server's whole device, or a file system with no birth times | A restart, perhaps with the other servers moved |
| Only empty servers | A cluster whose servers were all replaced |
| Disks from before feature level 18 | A restart or a return to old disks, since the servers cannot yet say where they made their notes |

For images no fix exists. Say that the copy runs in a network of its own, and compare two runs:

1. The original loses the repository, and the copy starts.
2. The original crashes, and starts again on the same devices, attached to other machines.

The nodes that start read the same bytes in both, and so write the same. In the first, the original writes nothing. So the repository is the same, and whatever refuses the first refuses a restore across an ordinary restart.

| Other options | Why not |
|---|---|
| Record IP addresses, the servers' machines, or device numbers | In containers they change at a restart, so an ordinary recovery would be refused. |
| Record inode numbers | Some network file systems give others at each mount. |
| List each server's disk in the site | A cluster whose servers were all replaced one by one would pass for a copy at its next restart. |
| An option that starts a cluster as a copy | Whoever remembers it could as well give the copy its own repository. |

**Test.** In `LogBesideACopyTest`: `itIsRefusedALogFromOtherCoordinatorsUnlessItAsks`, `soItIsALogFromCopiedFiles`, `copiedFilesAreAnotherSiteForGoodAndTheOriginalKeepsItsOwn` and `serversThatAreCopiedOneAtATimeKeepTheSite`. `RocksDiskTest.aRestartKeepsTheBirthmarkAndACopyOfTheFilesDoesNot`.
`itIsNotGivenTheCopysHistoryWhileTheOriginalCannotShip` has one site for both, and is expected to fail.

**Cost.** One more empty file for each label, and two more rows in each note. A new label asks the servers twice more.
After a move to a standby site, or after all the servers' folders were moved or put back as copies, a third cluster needs the option to restore from an earlier snapshot. The cluster's own restores do not.
