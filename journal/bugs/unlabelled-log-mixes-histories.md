# A log from before there were branches was mixed with a later history

Status: fixed
Kind: wrong answer

**Found by** a review of the known limits of backups. Disks were put back before the cluster had written any labelled file, and it restarted twice while the repository was out. `latest` then had writes that had been given up.

**Cause.** Nobody had noted the unlabelled rounds, so the first labelled branch took them for its own unless a mark fell. Two restarts raise the epochs, which hides that.

**Fix.** Unlabelled files are never gone on from. The first labelled [branch](../log-timelines.md) begins at a hidden snapshot.

**Test.** In `LogAfterOldDisksTest`: `aLogFromBeforeThereWereBranchesIsNotMixedWithALaterHistory` and `anUpgradeFromBeforeThereWereBranchesNeedsNoWriteToReachLatest`.

**Cost.** After an upgrade from `2e4dda70`, the moments from the stop until that snapshot ends are refused.
